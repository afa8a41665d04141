package blackboard.sim;

import static blackboard.sim.SimClients.PROGRESS_NANOS;
import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.health.Health;
import blackboard.core.health.Removal;
import blackboard.sim.TreeSum.Note;
import blackboard.wire.Group;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.NodeRequest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Machines come back after the cluster has gone on without them. */
class DepartedTest {
  @Test
  void aDrainedNodeThatNeverHeardOfItJoinsAsANewOne() {
    Script script = new Script(4, 8, new TreeSum(false));
    SimNode node = script.cluster.node(4);
    long since = map(script).roll().since(4);
    node.kill();
    Map<String, byte[]> oldFolder = node.disk.copy();
    script.await(script.clients.change(new ControlRequest.Drain(1, List.of(4), true)));
    awaitGone(script, 4);
    script.await(script.space.write(script.onePerPartition()));

    node.start();
    script.rest();
    long second = map(script).roll().since(4);
    assertThat(second).isGreaterThan(since);

    // The first stay's folder is no replica of the second's, though its id and address are the
    // same.
    node.kill();
    node.disk.restore(oldFolder);
    node.start();
    script.rest();
    assertThat(node.status().orElseThrow().self().since()).isEqualTo(second);
    script.cluster.checkReplicasAgree();
    assertThat(script.readAll(Note.class)).hasSize(8);
  }

  @Test
  void aNodeThatHeardOfItsDrainStopsAtEveryStart() {
    Script script = new Script(4, 2, new TreeSum(false));
    SimNode node = script.cluster.node(4);
    script.cluster.markDrained(4);
    script.await(script.clients.change(new ControlRequest.Drain(1, List.of(4), true)));
    script.runFor(20 * SECONDS);
    assertThat(node.hasLeft()).isTrue();

    node.comeBack();
    script.runFor(10 * SECONDS);
    assertThat(map(script).member(4)).isEmpty();
    assertThat(node.hasLeft()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDrainDoesNotWaitForADiskThatHangs(boolean isNewcomer) {
    Script script = new Script(isNewcomer ? 3 : 4, 4, new TreeSum(false));
    SimNode node = isNewcomer ? script.cluster.add() : script.cluster.node(4);
    if (isNewcomer) {
      script.world.timeline().runUntil(() -> !script.moves().isEmpty(), 30 * SECONDS);
      assertThat(script.moves()).isNotEmpty();
    }
    node.hangDisk();
    script.cluster.markDrained(4);
    script.await(script.clients.change(new ControlRequest.Drain(1, List.of(4), true)));
    script.runFor(30 * SECONDS);
    assertThat(map(script).member(4)).as(script.cluster::describe).isEmpty();

    node.mendDisk();
    script.runFor(10 * SECONDS);
    assertThat(node.hasLeft()).isTrue();
  }

  @Test
  void aNodeThatWasCutOffWhileItWasDrainedIsNotHeardAsTheMemberItWas() {
    Script script = new Script(4, 8, new TreeSum(false));
    SimNode node = script.cluster.node(4);
    long since = map(script).roll().since(4);
    Runnable mend = script.isolate(node);
    script.runFor(15 * SECONDS);
    assertThat(node.status().orElseThrow().problems()).anyMatch(it -> it.contains("no news"));
    script.await(script.clients.change(new ControlRequest.Drain(1, List.of(4), true)));
    awaitGone(script, 4);
    assertThat(health(script).nodes()).doesNotContainKey(4);

    script.cluster.markDrained(4);
    mend.run();
    script.runFor(10 * SECONDS);
    assertThat(map(script).isUp(4)).isTrue();
    assertThat(map(script).roll().since(4)).isGreaterThan(since);
  }

  @Test
  void aRemovedMajorityThatBootsLeavesWithoutOpeningAReplica() {
    Script script = new Script(3, 2, new TreeSum(false));
    List<SimNode> removed = script.cluster.nodes().subList(1, 3);
    removed.forEach(SimNode::kill);
    removeAllButTheFirst(script);

    // The survivor is starting too, and answers while it waits for the others' word.
    script.cluster.node(1).kill();
    script.cluster.node(1).start();
    script.runFor(MILLIS);
    removed.forEach(SimNode::start);
    boolean served =
        script
            .world
            .timeline()
            .runUntil(() -> removed.stream().anyMatch(it -> it.status().isPresent()), 10 * SECONDS);

    assertThat(served).isFalse();
    assertThat(removed).allMatch(SimNode::hasLeft);
  }

  @Test
  void aRemovedMajorityThatWasOnlyFrozenLeavesWhenItWakes() {
    Script script = new Script(3, 2, new TreeSum(false));
    List<SimNode> removed = script.cluster.nodes().subList(1, 3);
    removed.forEach(node -> node.process().pause());
    removeAllButTheFirst(script);

    removed.forEach(node -> node.process().resume());
    script.runFor(SECONDS);
    assertThat(script.cluster.nodes()).map(SimNode::hasLeft).containsExactly(false, true, true);
    assertThat(script.cluster.node(1).map().orElseThrow().members()).hasSize(1);
  }

  @Test
  void aRemovalThatOnlyTheGroupsHeardOfIsFinishedByTheCluster() {
    Script script = new Script(3, 2, new TreeSum(false));
    script.await(script.space.write(script.onePerPartition()));
    script.cluster.nodes().subList(1, 3).forEach(SimNode::cutPower);
    script.cluster.node(2).start();
    script.runFor(5 * SECONDS);
    List<Integer> gone = List.of(3);
    script.cluster.markDrained(3);
    var abandon =
        new NodeRequest.Abandon(
            gone, Removal.plan(health(script), gone).waiting(), List.of(), List.of());
    for (SimNode node : script.cluster.staying()) {
      script.await(script.clients.operator().node(node.address(), abandon));
    }
    script.runFor(5 * SECONDS);

    script.cluster.node(3).start();
    script.runFor(60 * SECONDS);
    assertThat(health(script).problems()).isEmpty();
    assertThat(script.cluster.node(3).hasLeft()).isTrue();
    assertThat(script.readAll(Note.class)).hasSize(2);
  }

  /** As the command does. */
  private static void removeAllButTheFirst(Script script) {
    List<Integer> gone = List.of(2, 3);
    gone.forEach(script.cluster::markDrained);
    SimNode first = script.cluster.node(1);
    script.runFor(3 * SECONDS);
    Health health = Health.of(first.map().orElseThrow(), first.status().stream().toList());
    Removal removal = Removal.plan(health, gone);
    var abandon = new NodeRequest.Abandon(gone, removal.waiting(), removal.risky(), List.of());
    script.await(script.clients.operator().node(first.address(), abandon));
    script.await(script.clients.change(new ControlRequest.Remove(1, gone, true)));
    script.runFor(15 * SECONDS);
    assertThat(first.replica(Group.CONTROL).orElseThrow().leads()).isTrue();
  }

  private static void awaitGone(Script script, int node) {
    script.cluster.await(
        "a drain", PROGRESS_NANOS, () -> map(script).member(node).map(String::valueOf));
  }

  private static ClusterMap map(Script script) {
    return script.cluster.map().orElseThrow();
  }

  private static Health health(Script script) {
    return Health.of(
        map(script),
        script.cluster.nodes().stream().map(SimNode::status).flatMap(Optional::stream).toList());
  }
}
