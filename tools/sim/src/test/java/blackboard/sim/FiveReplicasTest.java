package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.sim.TreeSum.Part;
import blackboard.sim.TreeSum.Subtotal;
import blackboard.wire.Group;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.MapDelta;
import blackboard.wire.control.Member;
import java.util.List;
import org.junit.jupiter.api.Test;

class FiveReplicasTest {
  private final Script script = new Script(6, 6, new TreeSum(true));
  private long sum;

  @Test
  void aSpaceOfFiveOutlivesAnyTwoNodesAndARestartOfAllAndCanGoBackToThree() {
    addUp();
    replicate(5);
    assertThat(script.placement(Group.CONTROL).replicas()).hasSize(5);
    script.cluster.nodes().forEach(SimNode::cutPower);
    script.cluster.nodes().forEach(SimNode::start);
    script.rest();
    for (int one = 1; one <= 6; one++) {
      for (int other = 1; other < one; other++) {
        List<SimNode> lost = List.of(script.cluster.node(one), script.cluster.node(other));
        lost.forEach(SimNode::cutPower);
        addUp();
        lost.forEach(SimNode::start);
        script.rest();
      }
    }
    replicate(3);
    addUp();
  }

  private void replicate(int replicas) {
    script.await(
        script.clients.change(new ControlRequest.Replicate(replicas, script.spec.id(), replicas)));
    script.runFor(20 * SECONDS);
    script.rest();
    for (int partition = 0; partition < 6; partition++) {
      assertThat(script.placement(script.partition(partition)).replicas()).hasSize(replicas);
    }
  }

  private void addUp() {
    List<Part> leaves = TreeSum.leaves(1000, 100);
    sum += TreeSum.sum(leaves);
    script.await(script.space.write(leaves));
    script.finish();
    assertThat(script.readAll(Subtotal.class)).contains(new Subtotal(TreeSum.ROOT, sum));
  }

  @Test
  void aNewSpaceGetsFiveFromFiftyStayingHostsOn() {
    ClusterMap map = script.cluster.map().orElseThrow();
    for (int id = 7; id <= 100; id++) {
      map = with(map, id, Math.min(id, 49), false);
    }
    assertThat(map.defaultReplicas()).isEqualTo(3);
    assertThat(with(map, 101, 50, true).defaultReplicas()).isEqualTo(3);
    assertThat(with(map, 101, 50, false).defaultReplicas()).isEqualTo(5);
  }

  private static ClusterMap with(ClusterMap map, int id, int host, boolean draining) {
    var profile = new Member.Profile(SimNode.addressOf(id), "", "host" + host, "", 1, 1);
    var joined = new MapDelta.PutMember(new Member(id, profile, id, true, draining));
    return map.apply(new MapDelta(map.version() + 1, List.of(joined)));
  }
}
