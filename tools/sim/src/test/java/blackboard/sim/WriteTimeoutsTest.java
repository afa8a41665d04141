package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.Match;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WriteTimeoutsTest {
  record Row(long id, long value) {}

  record Touch(long id, long other) {}

  record Rows() implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.ranged(100);
      var rows = rules.table(Row.class, ids, Row::id);
      rules
          .rule("touch", rules.bag(Touch.class, ids, Touch::id))
          .with(rows.slot())
          .with(rows.slot(Touch::other))
          .fire((_, _, _, _) -> {});
    }
  }

  private static AsyncSpace within(Script script, long millis) {
    return script.space.within(Duration.ofMillis(millis));
  }

  @Test
  void aWriteEndsInItsOwnTimeWhateverElseWaitsForItsPartition() {
    var script = new Script(3, 1, new Rows());
    script.cluster.node(1).kill();
    script.cluster.node(2).kill();
    List<CompletableFuture<Long>> overruns = new ArrayList<>();
    for (long millis : new long[] {8000, 1000, 8000, 8000, 8000}) {
      long dueNanos = script.world.timeline().nanos() + millis * MILLIS;
      overruns.add(
          within(script, millis)
              .write(new Row(1, millis))
              .handle((_, _) -> script.world.timeline().nanos() - dueNanos));
      script.runFor(1500 * MILLIS);
    }

    assertThat(overruns).allSatisfy(it -> assertThat(script.await(it)).isBetween(0L, SECONDS / 2));
  }

  @Test
  void aWriteThatRanOutWhileItWaitedIsNeverSent() {
    var script = new Script(3, 1, new Rows());
    script.cluster.nodes().forEach(node -> node.process().pause());
    var first = script.space.write(new Row(1, 1));
    script.runFor(10 * MILLIS);
    var second = within(script, 500).write(new Row(1, 2));
    script.runFor(SECONDS);
    script.cluster.nodes().forEach(node -> node.process().resume());
    script.await(first);

    assertThat(Depot.failureOf(script, second)).isInstanceOf(Refused.class);
    assertThat(script.readAll(Row.class)).containsExactly(new Row(1, 1));
  }

  /** The first write waits behind a task that needs a stopped partition, as does an older take. */
  @Test
  void aWriteThatEndedAsUnknownDoesNotOverwriteALaterOne() {
    var script = new Script(7, 20, new Rows());
    List<Integer> near = script.placement(script.partition(0)).holders();
    int far = 1;
    while (script.placement(script.partition(far)).holders().stream().filter(near::contains).count()
        > 1) {
      far++;
    }
    List<SimNode> stopped =
        script.placement(script.partition(far)).holders().stream()
            .filter(node -> !near.contains(node))
            .map(script.cluster::node)
            .toList();
    script.await(script.space.write(new Row(1, 0), new Row(2, 0)));
    stopped.forEach(node -> node.process().pause());
    script.await(script.space.write(new Touch(2, far * 5L), new Touch(2, 3)));
    var take = script.space.take(Match.of(Row.class).at(2L));
    script.runFor(50 * MILLIS);

    var first = within(script, 250).write(new Row(1, 1), new Row(2, 1));
    assertThat(Depot.failureOf(script, first)).isInstanceOf(Unknown.class);
    script.await(script.space.write(new Row(1, 2)));
    assertThat(take).isNotDone();
    stopped.forEach(node -> node.process().resume());
    script.finish();

    assertThat(script.readAll(Row.class)).contains(new Row(1, 2));
  }
}
