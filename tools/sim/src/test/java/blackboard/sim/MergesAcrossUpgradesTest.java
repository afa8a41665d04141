package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import blackboard.wire.space.Key;
import blackboard.wire.space.SpaceSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A snapshot folds its late tuples in with the merge that the partition used for them. */
class MergesAcrossUpgradesTest {
  record Hit(long id) {}

  /** {@code history} tells which programs' merges have made it. */
  record Count(long key, long hits, long history) {}

  record Counting(int edition) implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.hashed(Long.class);
      var counts =
          rules
              .bag(Count.class, keys, Count::key)
              .merge((sum, one) -> new Count(0, sum.hits + one.hits, sum.history + edition));
      rules
          .rule("count", rules.bag(Hit.class, keys, Hit::id))
          .fire((_, out) -> out.emit(counts, new Count(0, 1, 0)));
    }
  }

  /** A leader that takes over in mid-deploy has only the newer program, and drains with that. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noReadShowsAMergeThatNeverHappened(boolean failsOver) {
    Script script = new Script(5, 8, new Counting(0));
    script.await(script.space.write(new Count(0, 0, 0)));
    SpaceSpec spec = script.spec;
    int amidOldMerges = 0;
    int amidNewMerges = 0;
    for (int edition = 1; edition <= (failsOver ? 40 : 5); edition++) {
      Count before = script.readAll(Count.class).getFirst();
      List<CompletableFuture<List<Count>>> reads = new ArrayList<>();
      SimNode leader =
          script.leader(script.partition(script.space.type("Count").partitionOf(new Key(0, 0), 8)));
      var upgrade = script.clients.upgrade(spec, new Counting(edition));
      for (int step = 0; step < 200; step++) {
        var _ = script.space.write(LongStream.range(0, 16).mapToObj(Hit::new).toList());
        reads.add(script.space.readAll(Match.of(Count.class)));
        if (failsOver && step == edition) {
          leader.cutPower();
        }
        script.runFor(3 * MILLIS);
      }
      if (failsOver) {
        leader.start();
        script.rest();
      }
      spec = script.await(upgrade);
      script.finish();

      Count after = script.readAll(Count.class).getFirst();
      long hits = after.hits - before.hits;
      long byOldMerge = edition * hits - (after.history - before.history);
      List<Count> seen = reads.stream().flatMap(read -> script.await(read).stream()).toList();
      assertThat(seen).hasSameSizeAs(reads);
      for (Count count : seen) {
        long merges = count.hits - before.hits;
        assertThat(count.history - before.history)
            .isEqualTo(edition * merges - Math.min(merges, byOldMerge));
        if (0 < byOldMerge && byOldMerge < hits) {
          amidOldMerges += 0 < merges && merges <= byOldMerge ? 1 : 0;
          amidNewMerges += byOldMerge < merges && merges < hits ? 1 : 0;
        }
      }
    }
    assertThat(amidOldMerges).as("reads under load before a switch").isPositive();
    assertThat(amidNewMerges).as("reads under load after a switch").isPositive();
  }
}
