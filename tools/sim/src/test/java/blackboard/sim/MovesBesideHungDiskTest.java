package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.sim.TreeSum.Note;
import blackboard.wire.control.ControlRequest;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node's disk hangs while a sound node is drained. */
class MovesBesideHungDiskTest {
  private static final int PARTITIONS = 10;

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void theDrainEndsAndTheMendedNodeGetsItsShare(int hungSeconds) {
    Script script = new Script(5, PARTITIONS, new TreeSum(false));
    script.cluster.node(5).hangDisk();
    if (hungSeconds > 0) {
      script.await(script.space.write(script.onePerPartition()));
      script.runFor(hungSeconds * SECONDS);
    }
    script.cluster.markDrained(4);
    script.await(script.clients.change(new ControlRequest.Drain(1, List.of(4), true)));
    script.runFor(40 * SECONDS);
    assertThat(script.cluster.node(4).hasLeft()).as(script.cluster::describe).isTrue();
    assertThat(script.moves()).isEmpty();

    script.cluster.node(5).mendDisk();
    script.runFor(40 * SECONDS);
    assertThat(script.moves()).isEmpty();
    assertThat(script.cluster.map().orElseThrow().spaces().getFirst().partitions())
        .filteredOn(at -> at.holds(5))
        .hasSizeGreaterThanOrEqualTo(3 * PARTITIONS / 4);
    assertThat(script.readAll(Note.class)).hasSize(hungSeconds > 0 ? PARTITIONS : 0);
  }
}
