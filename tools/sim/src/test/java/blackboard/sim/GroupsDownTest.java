package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.Group;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A group that has lost all its nodes cannot say that it has no leader, so the others must. */
class GroupsDownTest {
  private final Script script = new Script(6, 6, new TreeSum(false));
  private final List<Integer> control = script.placement(Group.CONTROL).replicas();

  @Test
  void aPartitionIsCounted() {
    isCountedWithout(
        partitions()
            .filter(nodes -> 2 * nodes.stream().filter(control::contains).count() < control.size())
            .findAny()
            .orElseThrow());
  }

  @Test
  void theControlGroupIsCounted() {
    isCountedWithout(control);
  }

  private Stream<List<Integer>> partitions() {
    return IntStream.range(0, 6)
        .mapToObj(number -> script.placement(script.partition(number)).replicas());
  }

  private void isCountedWithout(List<Integer> dead) {
    List<SimNode> others =
        IntStream.rangeClosed(1, 6)
            .filter(id -> !dead.contains(id))
            .mapToObj(script.cluster::node)
            .toList();
    assertThat(others).allMatch(node -> node.readings().groupsDown() == 0);
    long lost = Stream.concat(partitions(), Stream.of(control)).filter(dead::containsAll).count();
    dead.forEach(id -> script.cluster.node(id).kill());
    script.runFor(20 * SECONDS);
    assertThat(others).extracting(node -> node.readings().groupsDown()).contains((int) lost);
  }
}
