package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Events;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.core.limits.Limits;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A watch or a mirror ends only for a fault of its own, and then says so. */
class FollowersTest {
  record Tick(long id) {}

  record Document(long id, byte[] text) {}

  record Office() implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules.table(Tick.class, ids, Tick::id);
      rules.table(Document.class, ids, Document::id);
    }
  }

  @Test
  void anAbandonedWatchOfLargeTuplesDoesNotEndALiveOneOfManySmall() {
    Script script = new Script(3, 1, new Office(), Limits.forHeap(1L << 30));
    String abandoned = script.await(script.space.watch(Match.of(Document.class)));
    String cursor = script.await(script.space.watch(Match.of(Tick.class)));
    for (int round = 0; round < 70; round++) {
      script.await(script.space.write(LongStream.range(0, 100).mapToObj(Tick::new).toList()));
      script.await(script.space.write(new Document(0, new byte[1 << 20])));
      Events<Tick> events = script.await(script.space.poll(cursor, Tick.class, Duration.ZERO));
      assertThat(events.tuples()).hasSize(100);
      cursor = events.cursor();
    }
    assertThat(Depot.failureOf(script, script.space.poll(abandoned, Document.class, Duration.ZERO)))
        .hasMessageContaining("too far behind");
  }

  @Test
  void aMirrorWhoseListenerThrowsEndsWithTheCause() {
    Script script = new Script(3, 1, new Office());
    Mirror mirror =
        script.await(
            Mirror.open(script.space, 1 << 20, List.of(Tick.class), script.clients.process));
    long first = mirror.latest().version();
    mirror.beforeEachView(view -> {
      if (view.version() > first) throw new IllegalStateException("a slip");
    });
    script.await(script.space.write(new Tick(1)));
    assertThat(Depot.failureOf(script, mirror.fresh(Duration.ofSeconds(20))))
        .hasMessageContaining("a slip");
  }
}
