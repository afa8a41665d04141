package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.limits.Tuning;
import blackboard.wire.Group;
import java.util.List;
import org.junit.jupiter.api.Test;

/** In a space of many partitions, a lead moves for what that gains, and the move costs little. */
class ManyLeadersTest {
  private static final int PARTITIONS = 48;

  private static List<SimNode> replicas(Script script, Group group) {
    return script.placement(group).replicas().stream().map(script.cluster::node).toList();
  }

  private static Script start(int nodes) {
    var script =
        new Script(nodes, PARTITIONS, new Pyramid(), Tuning.DEFAULT.withRebuildAfter(1000));
    script.runFor(12 * SECONDS);
    return script;
  }

  @Test
  void theOneQuietReplicaLeadsThoughNoneIsSlowerThanBothOthers() {
    Script script = start(3);
    Group group = script.partition(1);
    List<SimNode> replicas = replicas(script, group);
    replicas.subList(0, 2).forEach(node -> node.stealTime(40));
    script.runFor(6 * SECONDS);
    assertThat(script.leader(group)).isSameAs(replicas.get(2));
  }

  @Test
  void aLeadThatHasLeftComesBackOnlyWhenThatPays() {
    Script script = start(3);
    Group group = script.partition(1);
    SimNode home = script.leader(group);
    home.stealTime(40);
    script.runFor(4 * SECONDS);
    SimNode heir = script.leader(group);
    assertThat(heir).isNotSameAs(home);

    home.stealTime(0);
    script.runFor(30 * SECONDS);
    assertThat(script.leader(group)).isSameAs(heir);

    script.cluster.nodes().forEach(node -> node.stealTime(node.equals(home) ? 0 : 40));
    script.runFor(6 * SECONDS);
    assertThat(script.leader(group)).isSameAs(home);
  }

  @Test
  void itAlsoComesBackFromANodeThatIsBusy() {
    Script script = start(3);
    Group group = script.partition(1);
    SimNode home = script.leader(group);
    home.stealTime(40);
    script.runFor(4 * SECONDS);
    home.stealTime(0);
    script.leader(group).busyPercent = 80;
    script.runFor(20 * SECONDS);
    assertThat(script.leader(group)).isSameAs(home);
  }

  @Test
  void aReplicaThatWasJustRebuiltIsHandedNoLeadForTheftAtFirst() {
    Script script = start(4);
    Group group = script.partition(1);
    List<SimNode> before = replicas(script, group);
    before.get(2).kill();
    while (replicas(script, group).contains(before.get(2)) || !script.placement(group).settled()) {
      script.runFor(100 * MILLIS);
    }
    before.subList(0, 2).forEach(node -> node.stealTime(40));
    script.runFor(8 * SECONDS);
    assertThat(script.leader(group)).isIn(before);
    script.runFor(26 * SECONDS);
    assertThat(script.leader(group)).isNotIn(before);
  }

  @Test
  void aNewCoordinatorWaitsForNoHandshakesInAClusterWithoutRelays() {
    var script = new Script(24, PARTITIONS, new Pyramid());
    script.world.network().slowDownHandshakes(200 * MILLIS);
    var writes = new SteadyWrites(script);
    long[] _ = writes.freshnessMillis(10 * SECONDS);
    long[] calm = writes.freshnessMillis(SECONDS);

    Runnable _ = script.leader(script.partition(0)).terminate();
    long[] then = writes.freshnessMillis(2 * SECONDS);
    assertThat(then[then.length - 1]).isLessThan(calm[calm.length - 1] + 200);
  }
}
