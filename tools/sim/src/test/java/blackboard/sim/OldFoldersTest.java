package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.agent.SavedMap;
import blackboard.core.health.Health;
import blackboard.core.health.Removal;
import blackboard.core.log.Recovery;
import blackboard.sim.TreeSum.Note;
import blackboard.wire.Group;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.NodeStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No old or copied folder may count in a majority, lead, or spread its map. */
class OldFoldersTest {
  @Test
  void aFolderThatItsNodeHasLeftCountsForNothingThoughItIsIntact() {
    Script script = new Script(3, 4, new TreeSum(false));
    SimNode moved = script.cluster.node(3);
    moved.kill();
    SimDisk.Folder first = moved.disk.exchange(new SimDisk.Folder(moved.disk.copy(), new byte[0]));
    moved.start();
    script.rest();
    script.runFor(SECONDS);
    script.cluster.node(2).kill();
    script.await(script.space.write(script.onePerPartition()));

    script.cluster.nodes().forEach(SimNode::kill);
    moved.disk.exchange(first);
    moved.start();
    script.cluster.node(2).start();
    script.runFor(10 * SECONDS);
    assertThat(replicas(moved)).hasSize(5).noneMatch(it -> it.leader() != 0 || it.sure());
    assertThat(Removal.plan(health(script), List.of(1)).risky()).hasSize(5);

    script.cluster.node(1).start();
    script.rest();
    assertThat(script.readAll(Note.class)).hasSize(4);
  }

  /** Its first answers are lost, as peers refuse its link until it knows its age. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void allIdleGroupsOfAnEarlierFolderCatchUpAtOnce(boolean wasMislaid) {
    Script script = new Script(3, 40, new TreeSum(false));
    SimNode node = script.cluster.node(3);
    script.runFor(3 * SECONDS);
    node.cutPower();
    SimDisk.Folder earlier = node.disk.folder();
    if (wasMislaid) {
      node.disk.restore(Map.of());
    }
    node.start();
    script.runFor(10 * SECONDS);
    script.await(script.space.write(script.onePerPartition()));
    node.kill();
    node.disk.exchange(earlier);
    script.runFor(8 * SECONDS);

    node.start();
    script.runFor(10 * SECONDS);
    assertThat(replicas(node)).hasSize(41).allMatch(it -> it.sure());
  }

  @Test
  void theWitnessOfAFolderThatWasLeftDoesNotCoverACopyOfItsSuccessor() {
    Script script = new Script(3, 4, new TreeSum(false));
    SimNode moved = script.cluster.node(3);
    moved.kill();
    SimDisk.Folder first = moved.disk.exchange(new SimDisk.Folder(moved.disk.copy(), new byte[0]));
    moved.start();
    script.rest();
    script.runFor(SECONDS);
    Map<String, byte[]> copy = moved.disk.copy();
    script.await(script.space.write(script.onePerPartition()));

    script.cluster.nodes().forEach(SimNode::kill);
    moved.disk.exchange(new SimDisk.Folder(copy, first.witness()));
    moved.start();
    script.runFor(5 * SECONDS);
    assertThat(replicas(moved)).hasSize(5).noneMatch(it -> it.sure());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 300})
  void aCopyOfTheOnceLoneNodeLeadsNothingThoughOnlyOneMemberAnswers(int diskSlowdown) {
    Script script = new Script(1, 20, new TreeSum(false));
    SimNode first = script.cluster.node(1);
    Map<String, byte[]> copy = first.disk.copy();
    growTo(script, 3);
    growTo(script, 5);
    script.await(script.space.write(script.onePerPartition()));
    List<SimNode> silent = script.cluster.nodes().subList(1, 4);

    first.cutPower();
    first.disk.restore(copy);
    silent.forEach(node -> node.process().pause());
    first.notInJoin = List.copyOf(silent);
    first.start();
    script.world.timeline().runUntil(() -> first.status().isPresent(), 10 * SECONDS);
    first.slowDownDisk(diskSlowdown);
    for (int step = 0; step < 1000; step++) {
      script.runFor(20 * MILLIS);
      assertThat(replicas(first)).noneMatch(it -> it.leader() == 1);
    }

    first.mendDisk();
    silent.forEach(node -> node.process().resume());
    script.rest();
    assertThat(script.readAll(Note.class)).hasSize(20);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void suchACopyLeadsNothingThoughItsNetworkIsLateAndItIsToldOfNobody(int secondsMore) {
    Script script = new Script(1, 2, new TreeSum(false));
    SimNode first = script.cluster.node(1);
    Map<String, byte[]> copy = first.disk.copy();
    growTo(script, 3);
    script.await(script.space.write(script.onePerPartition()));

    Runnable mend = script.isolate(first);
    first.cutPower();
    first.disk.restore(copy);
    script.runFor((20 + secondsMore) * SECONDS);
    first.lacksJoin = true;
    first.whenItGivesUp = _ -> {};
    first.start();
    script.world.timeline().after(2 * SECONDS, mend);
    for (int step = 0; step < 500; step++) {
      script.runFor(20 * MILLIS);
      first
          .status()
          .ifPresent(it ->
              assertThat(it.replicas())
                  .noneMatch(each -> each.sure() && each.voters().size() == 1));
    }
    assertThat(script.readAll(Note.class)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoneNodesFolderLeadsNothingOnceItHasMovedAndGrownElsewhere(boolean hadShrunk) {
    Script script = new Script(hadShrunk ? 2 : 1, 2, new TreeSum(false));
    SimNode node = script.cluster.node(1);
    if (hadShrunk) {
      script.operator.drain(script.cluster.node(2));
      script.rest();
      script.runFor(5 * SECONDS);
      node.notInJoin = List.of(script.cluster.node(2));
    }
    node.kill();
    SimDisk.Folder left = node.disk.exchange(new SimDisk.Folder(node.disk.copy(), new byte[0]));
    node.start();
    growTo(script, hadShrunk ? 4 : 3);
    script.await(script.space.write(script.onePerPartition()));

    script.cluster.nodes().forEach(SimNode::kill);
    node.disk.exchange(left);
    node.start();
    script.runFor(20 * SECONDS);
    assertThat(replicas(node)).hasSize(3).noneMatch(it -> it.leader() == 1);

    script.cluster.nodes().forEach(SimNode::start);
    script.rest();
    assertThat(script.readAll(Note.class)).hasSize(2);
  }

  /** Nothing can keep it from leading while it is out of reach and has been told of nobody. */
  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void aCopyThatHasGoneOnAloneStopsForGoodWhenItMeetsTheCluster(int changesOfItsMap) {
    Script script = new Script(1, 2, new TreeSum(false));
    SimNode first = script.cluster.node(1);
    Map<String, byte[]> copy = first.disk.copy();
    growTo(script, 5);
    script.await(script.space.write(script.onePerPartition()));
    List<SimNode> others = script.cluster.nodes().subList(1, 5);
    ClusterMap before = others.getFirst().map().orElseThrow();

    List<String> reasons = new ArrayList<>();
    first.whenItGivesUp = reasons::add;
    Runnable mend = goOnAlone(script, copy, changesOfItsMap);
    assertThat(replicas(first)).allMatch(it -> it.leader() == 1);
    assertThat(first.map().orElseThrow().version() > before.version() + 10)
        .isEqualTo(changesOfItsMap > 0);

    mend.run();
    script.runFor(10 * SECONDS);
    assertThat(reasons).singleElement().asString().contains("empty data folder");
    for (SimNode other : others) {
      ClusterMap map = other.map().orElseThrow();
      assertThat(map.members()).hasSize(5);
      assertThat(map.roll().admissions()).isEqualTo(before.roll().admissions());
    }
    assertThat(script.readAll(Note.class)).hasSize(2);

    script.isolate(first);
    first.start();
    script.runFor(SECONDS);
    assertThat(reasons).hasSize(2);
  }

  /** This copy has had all the ids, so to it the members are no strangers, but have departed. */
  @Test
  void aCopyOfANodeThatWasDrainedBackToOneDismissesNobody() {
    Script script = new Script(3, 2, new TreeSum(false));
    SimNode first = script.cluster.node(1);
    List<SimNode> others = script.cluster.nodes().subList(1, 3);
    others.forEach(script.operator::drain);
    script.runFor(20 * SECONDS);
    assertThat(first.map().orElseThrow().members()).hasSize(1);
    Map<String, byte[]> copy = first.disk.copy();
    others.forEach(node -> node.disk.restore(Map.of()));
    others.forEach(SimNode::comeBack);
    script.runFor(20 * SECONDS);
    ClusterMap before = first.map().orElseThrow();
    assertThat(before.control().replicas()).hasSize(3);

    Runnable mend = goOnAlone(script, copy, 60);
    assertThat(first.map().orElseThrow().version()).isGreaterThan(before.version() + 10);
    mend.run();
    script.runFor(10 * SECONDS);
    others.getFirst().kill();
    others.getFirst().start();
    script.runFor(10 * SECONDS);
    assertThat(others)
        .map(node -> node.map().orElseThrow().roll().admissions())
        .containsOnly(before.roll().admissions());
  }

  /** Runs the first node on a copy, out of reach until the result is run. */
  private static Runnable goOnAlone(Script script, Map<String, byte[]> copy, int changesOfItsMap) {
    SimNode first = script.cluster.node(1);
    first.cutPower();
    first.disk.restore(copy);
    first.lacksJoin = true;
    first.isAudited = false;
    Runnable mend = script.isolate(first);
    // Each leader of the control group makes a new version.
    for (int i = 0; i <= changesOfItsMap; i++) {
      first.kill();
      first.start();
      script.runFor(i == 0 ? 9 * SECONDS : 300 * MILLIS);
    }
    return mend;
  }

  @Test
  void aNodeHoldsItsGroupsAloneUntilANewcomerVotes() {
    Script script = new Script(1, 1, new TreeSum(false));
    SimNode first = script.cluster.node(1);
    SimNode newcomer = script.cluster.add();
    script.world.timeline().runUntil(() -> newcomer.status().isPresent(), 10 * SECONDS);
    newcomer.hangDisk();
    script.runFor(10 * SECONDS);
    assertThat(script.placement(Group.CONTROL).replicas()).hasSize(2);
    assertThat(script.placement(script.partition(0)).replicas()).hasSize(2);
    assertThat(showsLoneNode(first)).isTrue();

    newcomer.mendDisk();
    script.rest();
    script.runFor(3 * SECONDS);
    assertThat(showsLoneNode(first)).isFalse();
  }

  @Test
  void anEmptyMachineAtANewAddressTakesThePlaceThatEveryGroupWaitsFor() {
    Script script = new Script(3, 2, new TreeSum(false));
    script.await(script.space.write(script.onePerPartition()));
    script.cluster.nodes().forEach(SimNode::cutPower);
    SimNode third = script.cluster.node(3);
    third.disk.restore(Map.of());
    third.moveTo("elsewhere:7000");
    script.cluster.nodes().forEach(SimNode::start);
    script.rest();
    assertThat(script.readAll(Note.class)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberThatReturnsTakesItsPlaceBackFromAMachineThatTheMapNeverNamed(boolean wasPaused) {
    Script script = new Script(3, 2, new TreeSum(false));
    script.await(script.space.write(script.onePerPartition()));
    SimNode third = script.cluster.node(3);
    script.cluster.node(2).kill();
    if (wasPaused) {
      third.process().pause();
    } else {
      third.kill();
    }
    SimNode spare = new SimNode(4, script.cluster, script.world);
    spare.isSpare = true;
    spare.isAudited = false;
    spare.noteId(3);
    spare.start();
    script.runFor(40 * SECONDS);
    assertThat(spare.status()).isPresent();

    if (wasPaused) {
      third.process().resume();
    } else {
      third.start();
    }
    script.runFor(5 * SECONDS);
    assertThat(replicas(third)).hasSize(3).allMatch(it -> it.leader() != 0);
    script.cluster.node(2).start();
    script.rest();
    script.runFor(20 * SECONDS);
    assertThat(third.map().orElseThrow().member(3).orElseThrow().address())
        .isEqualTo(third.address());
    assertThat(script.readAll(Note.class)).hasSize(2);
  }

  private static boolean showsLoneNode(SimNode node) {
    return SavedMap.showsLoneNode(new Recovery(node.disk.mount(() -> {}, () -> {})), true);
  }

  /** A replica that a group has dropped is not told so, and goes on naming the old voters. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 6, 10, 15, 20})
  void aPowerCutWhileTheClusterShrinksToOneNodeCostsNoGroupItsLeader(int groupsMoved) {
    Script script = new Script(2, 20, new TreeSum(false));
    script.await(script.space.write(script.onePerPartition()));
    SimNode last = script.cluster.node(1);
    script.operator.drain(script.cluster.node(2));
    script
        .world
        .timeline()
        .runUntil(
            () ->
                replicas(last).stream().filter(it -> it.voters().size() == 1).count()
                    >= groupsMoved,
            60 * SECONDS);
    script.runFor(5 * MILLIS);
    script.cluster.nodes().forEach(SimNode::cutPower);
    script.cluster.nodes().forEach(SimNode::start);

    script.runFor(20 * SECONDS);
    assertThat(replicas(last)).hasSize(21).allMatch(it -> it.leader() == 1);
    assertThat(script.readAll(Note.class)).hasSize(20);
  }

  private static void growTo(Script script, int nodes) {
    while (script.cluster.nodes().size() < nodes) {
      script.cluster.add();
    }
    script.rest();
    script.runFor(20 * SECONDS);
    script.rest();
  }

  private static List<NodeStatus.Replica> replicas(SimNode node) {
    return node.status().orElseThrow().replicas();
  }

  private static Health health(Script script) {
    return Health.of(
        script.cluster.liveMap().orElseThrow(),
        script.cluster.nodes().stream().flatMap(node -> node.status().stream()).toList());
  }
}
