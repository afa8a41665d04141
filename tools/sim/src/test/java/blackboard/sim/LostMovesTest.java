package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import blackboard.sim.TreeSum.Note;
import blackboard.wire.Group;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.space.SpaceSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The control group loses entries that moved replicas, while all that know of them are down. */
class LostMovesTest {
  @ParameterizedTest
  @CsvSource({"1,false", "2,false", "3,false", "1,true", "2,true", "3,true"})
  void aPartitionWithNothingOnTheLostNodesLosesNothing(int moved, boolean drained) {
    Script script = AcceptedLossTest.unaudited(14, 1, new TreeSum(false));
    // Replicas move to the lowest ids, so those must not be the voters that will be lost.
    List<Integer> spare = List.of(1, 2, 3, 4);
    for (int id : spare) {
      script.cluster.node(id).kill();
      script.runFor(45 * SECONDS);
    }
    spare.forEach(id -> script.cluster.node(id).start());
    script.runFor(15 * SECONDS);
    List<Integer> voters = script.placement(Group.CONTROL).replicas().stream().sorted().toList();
    SpaceSpec spec =
        onlySpaceAwayFrom(script, Stream.concat(spare.stream(), voters.stream()).toList());
    var group = new Group(spec.id(), 0);
    AsyncSpace space =
        script.await(script.clients.operator().space(spec.name())).within(Duration.ofSeconds(50));
    writeAndCount(script, space, 1);
    script.runFor(35 * SECONDS);

    List<Integer> survivors = voters.subList(3, 5);
    survivors.forEach(id -> script.cluster.node(id).kill());
    List<Integer> first = script.placement(group).replicas();
    for (int id : first.subList(0, moved)) {
      if (drained) {
        drain(script, id);
      } else {
        script.cluster.node(id).kill();
        script.runFor(55 * SECONDS);
      }
    }
    // The last stays down, and keeps its old replica.
    first
        .subList(0, Math.min(2, drained ? 0 : moved))
        .forEach(id -> script.cluster.node(id).start());
    writeAndCount(script, space, 2);
    assertThat(script.placement(group).holders()).doesNotContainAnyElementsOf(voters);
    lose(script, voters.subList(0, 3), survivors);
    script.runFor(20 * SECONDS);

    startAll(script);
    writeAndCount(script, space, 3);
    drain(script, script.placement(group).leader());
    writeAndCount(script, space, 4);
    restartAll(script);
    writeAndCount(script, space, 5);
  }

  /** The newer nodes hold replicas of the history that the survivor has given up. */
  @ParameterizedTest
  @CsvSource({"4,0", "4,2", "4,60", "5,0", "5,2", "5,60"})
  void nodesThatTookTheSurvivorsPlaceFollowItsHistory(int nodes, int secondsAway) {
    Script script = AcceptedLossTest.unaudited(3, 1, new TreeSum(false));
    for (int i = 3; i < nodes; i++) {
      script.cluster.add().isAudited = false;
    }
    writeAndCount(script, script.space, 1);
    script.runFor(35 * SECONDS);
    assertThat(script.placement(Group.CONTROL).replicas()).containsOnly(1, 2, 3);
    assertThat(script.placement(script.partition(0)).replicas()).containsOnly(1, 2, 3);
    script.cluster.node(3).kill();
    script.runFor(45 * SECONDS);
    if (nodes == 5) {
      drain(script, 1);
    }
    script.await(script.space.write(new Note(-1, new long[1])));
    lose(script, List.of(1, 2), List.of(3));
    writeAndCount(script, script.space, 2);
    script.runFor(secondsAway * SECONDS);

    startAll(script);
    writeAndCount(script, script.space, 3);
    restartAll(script);
    script.cluster.node(3).kill();
    if (nodes == 5) {
      writeAndCount(script, script.space, 4);
    }
  }

  @Test
  void aLastReplicaThatIsAheadOfTheMapGoesOnAlone() {
    Script script = AcceptedLossTest.unaudited(3, 1, new TreeSum(false));
    for (int i = 0; i < 3; i++) {
      script.cluster.add().isAudited = false;
    }
    script.runFor(15 * SECONDS);
    SpaceSpec spec = onlySpaceAwayFrom(script, List.of(1, 2, 3));
    AsyncSpace space = script.await(script.clients.operator().space(spec.name()));
    writeAndCount(script, space, 1);
    script.runFor(35 * SECONDS);
    script.cluster.node(3).kill();
    script.runFor(10 * SECONDS);
    drain(script, 5);
    drain(script, 6);
    assertThat(script.placement(new Group(spec.id(), 0)).holders()).containsOnly(1, 2, 4);
    Stream.of(1, 2, 4).map(script.cluster::node).forEach(SimNode::kill);
    lose(script, List.of(1, 2), List.of(3));
    script.runFor(15 * SECONDS);
    script.cluster.node(4).start();
    script.runFor(10 * SECONDS);

    AcceptedLossTest.tell(script, List.of(5, 6));
    writeAndCount(script, space, 2);
  }

  private static SpaceSpec onlySpaceAwayFrom(Script script, List<Integer> nodes) {
    List<SpaceSpec> made = new ArrayList<>(List.of(script.spec));
    while (!Collections.disjoint(
        nodes, script.placement(new Group(made.getLast().id(), 0)).replicas())) {
      assertThat(made).hasSizeLessThan(30);
      made.add(
          script.await(script.clients.create("s" + made.size(), new TreeSum(false), 1, false)));
      script.runFor(SECONDS / 10);
    }
    SpaceSpec kept = made.removeLast();
    for (SpaceSpec spare : made) {
      script.await(
          script.clients.change(new ControlRequest.DropSpace(200 + spare.id(), spare.id())));
    }
    return kept;
  }

  private static void lose(Script script, List<Integer> gone, List<Integer> survivors) {
    script.runFor(35 * SECONDS);
    script.cluster.nodes().stream().filter(SimNode::isRunning).forEach(SimNode::kill);
    gone.forEach(id -> script.cluster.node(id).destroy());
    survivors.forEach(id -> script.cluster.node(id).start());
    script.runFor(5 * SECONDS);
    AcceptedLossTest.remove(script, gone);
  }

  private static void drain(Script script, int id) {
    script.await(script.clients.change(new ControlRequest.Drain(100 + id, List.of(id), true)));
    script.cluster.markDrained(id);
    script.runFor(8 * SECONDS);
  }

  private static void writeAndCount(Script script, AsyncSpace space, long count) {
    script.await(space.write(new Note(count, new long[1])));
    assertThat(script.await(space.readAll(Match.of(Note.class))))
        .map(Note::key)
        .hasSize((int) count)
        .allMatch(key -> key > 0);
  }

  private static void restartAll(Script script) {
    script.cluster.staying().forEach(SimNode::kill);
    startAll(script);
  }

  /** Every node must then have one map, and every group be where that says. */
  private static void startAll(Script script) {
    script.cluster.staying().stream().filter(it -> !it.isRunning()).forEach(SimNode::start);
    script.runFor(60 * SECONDS);
    ClusterMap map = script.cluster.liveMap().orElseThrow();
    String all = script.cluster.describe();
    assertThat(script.moves()).as(all).isEmpty();
    for (SimNode node : script.cluster.staying()) {
      assertThat(node.map().map(ClusterMap::version)).as(all).contains(map.version());
      assertThat(map.isUp(node.id())).as(all).isTrue();
      for (var replica : node.status().orElseThrow().replicas()) {
        assertThat(replica.voters())
            .as(all)
            .contains(node.id())
            .hasSameElementsAs(map.placement(replica.group()).orElseThrow().replicas());
      }
    }
  }
}
