package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.Events;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.core.limits.Limits;
import blackboard.sim.TreeSum.Note;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReplicaThatLagsServesAMirrorTheKeysThatHaveNotChangedSince(boolean inRuns) {
    Script script = new Script(3, 1, new TreeSum(inRuns));
    script.await(script.space.write(List.of(note(1, 10), note(2, 20), note(3, 30))));
    Mirror mirror =
        script.await(
            Mirror.open(script.space, 1 << 20, List.of(Note.class), script.clients.process));
    script.await(script.space.write(note(2, 21)));
    script.await(mirror.fresh(Duration.ofSeconds(20)));
    script.runFor(SECONDS);
    SimNode lagging = script.cluster.node(script.placement(script.partition(0)).replicas().get(2));
    script.isolate(lagging);
    script.await(script.space.write(note(3, 31)));
    script.await(mirror.fresh(Duration.ofSeconds(20)));
    script.await(script.space.write(note(4, 40)));
    MirrorView view = script.await(mirror.fresh(Duration.ofSeconds(20)));
    script.cluster.nodes().stream().filter(it -> !it.equals(lagging)).forEach(SimNode::kill);

    assertThat(script.await(view.load(Note.class, 1))).map(it -> it.words()[0]).containsOnly(10L);
    assertThat(script.await(view.load(Note.class, 2))).map(it -> it.words()[0]).containsOnly(21L);
    for (long changed : List.of(3L, 4L)) {
      assertThat(Depot.failureOf(script, view.load(Note.class, changed)).reason())
          .isEqualTo(Reason.UNAVAILABLE);
    }
  }

  private static Note note(long key, long word) {
    return new Note(key, new long[] {word});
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
