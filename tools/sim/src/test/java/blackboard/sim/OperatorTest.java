package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The simulated operator does not tidy away what only a bug could have caused. */
class OperatorTest {
  private final Script script = new Script(4, 1, new TreeSum(false));
  private final SimNode node = script.cluster.node(4);

  @Test
  void aNodeThatLeftIsRemovedOnlyIfItsDiskWasOverwritten() {
    node.destroy();
    script.operator.removeOverwritten();
    assertThat(script.cluster.wasDrained(4)).isFalse();
  }

  @Test
  void aLostMachinesLateJoinTakesNoNewMachinesIdAndIsRemovedToo() {
    ClusterMap before = script.cluster.map().orElseThrow();
    node.destroy();
    script.operator.remove(node);
    script.rest();
    long version = script.cluster.map().orElseThrow().version();
    var join = new ControlRequest.Join(0, 0, 0, before.member(4).orElseThrow().profile(), version);
    script.await(script.clients.operator().control(join));
    script.runFor(SECONDS);
    assertThat(script.cluster.map().orElseThrow().member(5)).isPresent();

    assertThat(script.cluster.add().id()).isEqualTo(6);
    script.operator.removeOverwritten();
    script.rest();
    assertThat(script.cluster.map().orElseThrow().member(5)).isEmpty();
  }

  @Test
  void aDrainThatWasForgottenIsNotAskedForAgain() {
    node.process().pause();
    script.operator.drain(node);
    script.await(script.operator.granted());
    script.await(script.clients.change(new ControlRequest.Drain(1, List.of(4), false)));
    node.process().resume();
    script.runFor(SECONDS);
    script.operator.drainReturners();
    script.runFor(SECONDS);
    assertThat(script.cluster.map().orElseThrow().member(4).orElseThrow().draining()).isFalse();
  }

  @Test
  void twoLostNodesForWhichAGroupWaitsAreNamedTogether() {
    List<SimNode> lost =
        script.placement(script.partition(0)).replicas().stream()
            .limit(2)
            .map(script.cluster::node)
            .toList();
    lost.forEach(SimNode::destroy);
    lost.forEach(script.operator::remove);
    script.rest();
    assertThat(script.cluster.map().orElseThrow().members()).hasSize(2);
  }

  @Test
  void aMemberWithAMapIsNotStrandedThoughItHearsNobody() {
    script.cluster.nodes().subList(0, 3).forEach(SimNode::destroy);
    node.kill();
    node.start();
    assertThat(script.world.timeline().runUntil(node::isStranded, 5 * SECONDS)).isFalse();
  }
}
