package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Match;
import blackboard.core.agent.SavedMap;
import blackboard.core.health.Health;
import blackboard.core.health.LossAcceptance;
import blackboard.core.health.Removal;
import blackboard.core.limits.Eras;
import blackboard.core.limits.Tuning;
import blackboard.core.log.Recovery;
import blackboard.sim.TreeSum.Note;
import blackboard.wire.FormatLevel;
import blackboard.wire.Group;
import blackboard.wire.control.NodeStatus;
import blackboard.wire.space.SpaceSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A group goes on without a majority of its disks only on an operator's word. */
class EmptiedDisksTest {
  private static final SimDisk.Folder EMPTY = new SimDisk.Folder(Map.of(), new byte[0]);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyGroupWaitsAndThenGoesOnWithTheSurvivorsTuples(boolean finalized) {
    FormatLevel level = finalized ? FormatLevel.NEWEST : FormatLevel.FLOOR;
    Script script = new Script(3, 2, new TreeSum(false), level);
    script.cluster.nodes().forEach(node -> node.isAudited = false);
    writeBehindTheThird(script);
    restartOn(EMPTY, script, 1);
    restartOn(EMPTY, script, 2);
    script.cluster.node(3).start();
    assertAllWait(script);

    script.cluster.nodes().forEach(SimNode::cutPower);
    script.cluster.nodes().forEach(SimNode::start);
    assertAllWait(script);

    assertGoesOnFromTheThird(script);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLogThatIsCutShortCountsLikeAnEmptyDisk(boolean losesAWholeSpace) {
    Script script = unaudited(3);
    SimNode damaged = script.cluster.node(2);
    Map<String, byte[]> earlier = damaged.disk.copy();
    if (losesAWholeSpace) {
      script.await(script.clients.create("later", new TreeSum(false), 1, false));
    }
    writeBehindTheThird(script);
    restartOn(EMPTY, script, 1);
    restartOn(new SimDisk.Folder(earlier, damaged.disk.folder().witness()), script, 2);
    script.cluster.node(3).start();
    assertAllWait(script);
    assertGoesOnFromTheThird(script);
  }

  @Test
  void oneFolderThatIsFoundAgainEndsTheWaitWithNothingLost() {
    Script script = new Script(3, 2, new TreeSum(false));
    writeBehindTheThird(script);
    restartOn(EMPTY, script, 1);
    SimDisk.Folder mislaid = restartOn(EMPTY, script, 2);
    script.cluster.node(3).start();
    assertAllWait(script);

    restartOn(mislaid, script, 2);
    script.rest();
    assertThat(keys(script)).isEqualTo(range(0, 20));
    assertThat(eras(script)).containsOnly(0L);
  }

  @Test
  void aVoterThatNeverGotItsFirstEntriesIsNotTakenForEmptied() {
    Script script = new Script(3, 1, new TreeSum(false));
    script.cluster.node(3).cutPower();
    SpaceSpec later = script.await(script.clients.create("later", new TreeSum(false), 1, false));
    var space = script.await(script.clients.operator().space("later"));
    script.await(space.write(new Note(7, new long[1])));
    script.runFor(3 * SECONDS);
    assertThat(script.placement(new Group(later.id(), 0)).replicas()).contains(3);

    restartOn(EMPTY, script, 1);
    script.cluster.node(3).start();
    script.rest();
    assertThat(script.await(space.readAll(Match.of(Note.class)))).hasSize(1);
    assertThat(eras(script)).containsOnly(0L);
  }

  /** It hears of its admission only after it has been given replicas. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewcomerThatMissedItsAdmissionIsNotTakenForEmptied(boolean losesPower) {
    Script script = new Script(2, 1, new TreeSum(false));
    SimNode newcomer = admitUnawares(script);
    script.await(script.clients.create("later", new TreeSum(false), 3, false));
    var space = script.await(script.clients.operator().space("later"));
    script.await(space.write(new Note(7, new long[1])));
    if (losesPower) {
      newcomer.cutPower();
    } else {
      newcomer.kill();
    }
    script.cluster.node(2).kill();
    newcomer.start();
    script.runFor(5 * SECONDS);

    restartOn(EMPTY, script, 2);
    script.rest();
    assertThat(script.await(space.readAll(Match.of(Note.class)))).hasSize(1);
    assertThat(eras(script)).containsOnly(0L);
  }

  @Test
  void butItIsIfAnotherFolderHasRunInItsPlace() {
    Script script = unaudited(2);
    SimNode newcomer = admitUnawares(script);
    newcomer.isAudited = false;
    SimDisk.Folder applicant = restartOn(EMPTY, script, 3);
    script.runFor(15 * SECONDS);
    script.cluster.node(2).kill();
    write(script, 0, 10);
    script.cluster.node(1).kill();
    restartOn(applicant, script, 3);
    restartOn(EMPTY, script, 1);
    script.cluster.node(2).start();
    script.runFor(30 * SECONDS);
    assertThat(script.health().groups())
        .allMatch(it -> it.problem().contains("nodes 1, 3 restarted on empty or damaged disks"));
  }

  /** Adds a third node, and pauses it once the control group has admitted it. */
  private static SimNode admitUnawares(Script script) {
    SimNode newcomer = script.cluster.add();
    while (script.cluster.map().orElseThrow().member(3).isEmpty()) {
      script.runFor(MILLIS / 100);
    }
    newcomer.process().pause();
    assertThat(newcomer.hasServed()).isFalse();
    return newcomer;
  }

  /** Nobody can tell that they did not elect a leader and commit, unseen by the control group. */
  @Test
  void aNewGroupWaitsIfMostOfItsFoundersReturnEmpty() {
    Script script = new Script(5, 1, new TreeSum(false));
    List<SimNode> absent = script.cluster.nodes().subList(3, 5);
    script.runFor(3 * SECONDS);
    absent.forEach(SimNode::cutPower);
    List<Group> theirs = createSpaceOn(absent, script);

    absent.forEach(node -> restartOn(EMPTY, script, node.id()));
    script.runFor(30 * SECONDS);
    assertThat(script.health().leaderless()).containsAll(theirs);
    recover(script);
  }

  @Test
  void foundersThatCrashedAsTheyJoinedStartANewSpace() {
    Script script = new Script(3, 1, new TreeSum(false));
    List<SimNode> absent = List.of(script.cluster.add(), script.cluster.add());
    absent.forEach(node -> node.notInJoin = absent);
    while (absent.stream().anyMatch(SimNode::isRunning)) {
      script.runFor(MILLIS / 100);
      absent.stream()
          .filter(node -> node.isRunning() && node.disk.copy().containsKey("blob-map"))
          .forEach(SimNode::cutPower);
    }
    assertThat(absent).allMatch(node -> folderOf(node).identity().isEmpty());
    createSpaceOn(absent, script);

    absent.forEach(SimNode::start);
    script.rest();
    assertThat(eras(script)).containsOnly(0L);
  }

  /**
   * The later space is lost without a trace, and only a map that the node has yet to get has it.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLossIsRememberedUntilAMapShowsWhatWasLost(boolean losesPower) {
    Script script = unaudited(3);
    SimNode damaged = script.cluster.node(2);
    Map<String, byte[]> earlier = damaged.disk.copy();
    script.await(script.clients.create("later", new TreeSum(false), 1, false));
    writeBehindTheThird(script);
    script.cluster.node(1).kill();
    restartOn(new SimDisk.Folder(earlier, damaged.disk.folder().witness()), script, 2);
    script.runFor(5 * SECONDS);
    if (losesPower) {
      damaged.cutPower();
    } else {
      damaged.kill();
    }

    restartOn(EMPTY, script, 1);
    script.cluster.nodes().forEach(SimNode::start);
    assertAllWait(script);
    assertGoesOnFromTheThird(script);
  }

  @Test
  void oldCopiesCountLikeEmptyDisksIfTheSurvivorHasSeenLaterFolders() {
    Script script = putBackOldCopies(true);
    assertAllWait(script);
    assertGoesOnFromTheThird(script);
  }

  /** Each bit of the case is one more thing that happens between the copying and the return. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
  void nothingThatHappensMeanwhileHidesTheAgeOfCopies(int events) {
    boolean hasLaterSpace = (events & 1) != 0;
    int startsAlone = (events & 2) != 0 ? 2 * events : 0;
    boolean stopsCleanly = (events & 4) != 0;
    Script script = unaudited(3);
    List<SimNode> copied = script.cluster.nodes().subList(0, 2);
    List<SimDisk.Folder> copies = new ArrayList<>();
    script.runFor(10 * SECONDS);
    for (SimNode node : copied) {
      if (stopsCleanly) {
        node.terminate(true);
        script.runFor(5 * SECONDS);
      }
      node.cutPower();
      copies.add(node.disk.folder());
      node.start();
      script.runFor(10 * SECONDS);
    }
    if (hasLaterSpace) {
      script.await(script.clients.create("later", new TreeSum(false), 1, false));
    }
    writeBehindTheThird(script);
    copied.forEach(SimNode::kill);
    for (SimNode node : copied) {
      node.disk.exchange(copies.removeFirst());
      startAlone(script, node, startsAlone);
    }
    script.cluster.nodes().forEach(SimNode::start);

    assertAllWait(script);
    assertGoesOnFromTheThird(script);
  }

  /** The map names folders that began empty, so only the third node's logs show the loss. */
  @Test
  void restartsDoNotHideThatOtherFoldersWereFilledInTheirPlace() {
    Script script = unaudited(3);
    List<SimNode> replaced = script.cluster.nodes().subList(0, 2);
    List<SimDisk.Folder> left = new ArrayList<>();
    script.runFor(10 * SECONDS);
    for (SimNode node : replaced) {
      left.add(new SimDisk.Folder(restartOn(EMPTY, script, node.id()).files(), new byte[0]));
      script.runFor(10 * SECONDS);
    }
    writeBehindTheThird(script);
    replaced.forEach(SimNode::kill);
    for (SimNode node : replaced) {
      node.disk.exchange(left.removeFirst());
      startAlone(script, node, 3);
    }
    script.cluster.nodes().forEach(SimNode::start);

    assertAllWait(script);
  }

  private static void startAlone(Script script, SimNode node, int times) {
    for (int i = 0; i < times; i++) {
      node.start();
      script.runFor(SECONDS);
      node.cutPower();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoneCopyFromBeforeARebootWaitsUntilItsLossIsAccepted(boolean byFlag) {
    Script script = unaudited(1);
    SimNode lone = script.cluster.node(1);
    write(script, 0, 10);
    lone.cutPower();
    Map<String, byte[]> copy = lone.disk.copy();
    lone.start();
    write(script, 10, 20);
    lone.kill();
    lone.disk.restoreBesideWitness(copy);
    assertThat(SavedMap.noteFinalLoss(folderOf(lone), false)).isPresent();

    startAlone(script, lone, 1);
    lone.start();
    script.runFor(30 * SECONDS);
    assertThat(script.health().groups()).allMatch(it -> it.problem().contains("accept-data-loss"));

    if (byFlag) {
      lone.kill();
      lone.acceptsLoss = true;
      lone.start();
      script.runFor(10 * SECONDS);
    } else {
      recover(script);
    }
    assertThat(keys(script)).isEqualTo(range(0, 10));
    assertThat(eras(script)).containsOnly(1L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void originalsEndTheWaitThatTheirOldCopiesBegan(int timesCopied) {
    Script script = AcceptedLossTest.unaudited(5, 10, new TreeSum(false));
    List<SimNode> copied = script.cluster.nodes().subList(3, 5);
    write(script, 0, 10);
    script.runFor(3 * SECONDS);
    var copies = copied.stream().map(node -> node.disk.copy()).toList();
    write(script, 10, 40);
    var originals = restartBesideWitnesses(copies, copied, script);
    for (int i = 1; i < timesCopied; i++) {
      restartBesideWitnesses(copies, copied, script);
    }
    copied.forEach(SimNode::kill);
    copied.forEach(SimNode::start);
    script.runFor(5 * SECONDS);
    assertThat(script.health().leaderless()).isNotEmpty().doesNotContain(Group.CONTROL);

    restartBesideWitnesses(originals, copied, script);
    assertThat(script.health().leaderless()).isEmpty();
    assertThat(keys(script)).isEqualTo(range(0, 40));
    assertThat(eras(script)).containsOnly(0L);
  }

  /** The original has started more often than its copy will, and so has the longer log. */
  @ParameterizedTest
  @ValueSource(strings = {"nothing", "flag", "command"})
  void aLoneOriginalIsOldOnlyIfItsCopyHasGoneOn(String acceptedBy) {
    Script script = unaudited(1);
    SimNode lone = script.cluster.node(1);
    write(script, 0, 10);
    Map<String, byte[]> copy = lone.disk.copy();
    lone.kill();
    startAlone(script, lone, 5);
    lone.start();
    write(script, 10, 20);
    lone.acceptsLoss = acceptedBy.equals("flag");
    var original = restartBesideWitnesses(List.of(copy), List.of(lone), script);
    lone.acceptsLoss = false;
    if (acceptedBy.equals("command")) {
      recover(script);
    }

    if (acceptedBy.equals("nothing")) {
      restartBesideWitnesses(original, List.of(lone), script);
      assertThat(keys(script)).isEqualTo(range(0, 20));
    } else {
      write(script, 20, 30);
      restartBesideWitnesses(original, List.of(lone), script);
      assertThat(script.health().groups())
          .allMatch(it -> it.problem().contains("accept-data-loss"));
    }
  }

  /** Runs the nodes for a while on other files, and gives those that they had. */
  private static List<Map<String, byte[]>> restartBesideWitnesses(
      List<Map<String, byte[]>> files, List<SimNode> nodes, Script script) {
    nodes.forEach(SimNode::kill);
    var left = nodes.stream().map(node -> node.disk.copy()).toList();
    for (int i = 0; i < nodes.size(); i++) {
      nodes.get(i).disk.restoreBesideWitness(files.get(i));
    }
    nodes.forEach(SimNode::start);
    script.runFor(10 * SECONDS);
    return left;
  }

  /** This shows a known issue: the disks are just as a power cut might have left them. */
  @Test
  void oldCopiesThatNothingShowsToBeOldStillLoseWrites() {
    Script script = putBackOldCopies(false);
    script.runFor(30 * SECONDS);
    assertThat(keys(script)).isEqualTo(range(0, 10));
  }

  private static Script putBackOldCopies(boolean areFromBeforeAReboot) {
    Script script = unaudited(3);
    List<SimDisk.Folder> copies = new ArrayList<>();
    script.runFor(10 * SECONDS);
    for (SimNode node : script.cluster.nodes().subList(0, 2)) {
      copies.add(new SimDisk.Folder(node.disk.copy(), new byte[0]));
      if (areFromBeforeAReboot) {
        node.cutPower();
        node.start();
        script.runFor(10 * SECONDS);
      }
    }
    writeBehindTheThird(script);
    restartOn(copies.get(0), script, 1);
    restartOn(copies.get(1), script, 2);
    script.cluster.node(3).start();
    return script;
  }

  private static Recovery folderOf(SimNode node) {
    return new Recovery(node.disk.mount(() -> {}, () -> {}));
  }

  /** Gives the new groups that are placed on all of these nodes. */
  private static List<Group> createSpaceOn(List<SimNode> nodes, Script script) {
    SpaceSpec later = script.await(script.clients.create("later", new TreeSum(false), 10, false));
    // The client may hear of the space before any node's map has it.
    script
        .world
        .timeline()
        .runUntil(() -> script.cluster.map().orElseThrow().space(later.id()).isPresent(), SECONDS);
    List<Group> theirs =
        script.health().groups().stream()
            .filter(it -> nodes.stream().allMatch(node -> it.placement().holds(node.id())))
            .map(Health.GroupHealth::group)
            .filter(it -> it.space() == later.id())
            .toList();
    assertThat(theirs).isNotEmpty();
    return theirs;
  }

  @Test
  void disksThatWereEmptiedAndFilledInTurnOutliveAPowerCut() {
    Script script = new Script(3, 2, new TreeSum(false));
    write(script, 0, 10);
    for (int id = 1; id <= 3; id++) {
      restartOn(EMPTY, script, id);
      script.rest();
    }
    script.runFor(100 * MILLIS);
    script.cluster.nodes().forEach(SimNode::cutPower);
    restartOn(EMPTY, script, 1);
    script.cluster.nodes().forEach(SimNode::start);
    script.rest();
    assertThat(keys(script)).isEqualTo(range(0, 10));
  }

  @Test
  void theControlGroupGoesOnFromTheNewestMapThatIsLeft() {
    Script script = unaudited(5);
    List<Integer> voters = script.placement(Group.CONTROL).replicas();
    SimNode behind = script.cluster.node(voters.getLast());
    behind.kill();
    script.runFor(10 * SECONDS);
    script.await(script.clients.create("later", new TreeSum(false), 1, false));
    script.runFor(2 * SECONDS);
    voters.subList(0, 2).forEach(id -> restartOn(EMPTY, script, id));
    behind.start();
    script.runFor(30 * SECONDS);
    assertThat(script.health().leaderless()).contains(Group.CONTROL);

    recover(script);
    assertThat(behind.map().orElseThrow().specs())
        .map(SpaceSpec::name)
        .containsExactly("test", "later");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSurvivorThatMissedAMoveIsTheHeir(boolean ofControl) {
    Script script = AcceptedLossTest.unaudited(6, 1, new TreeSum(false));
    write(script, 0, 10);
    script.runFor(2 * SECONDS);
    Group group = ofControl ? Group.CONTROL : script.partition(0);
    List<Integer> before = script.placement(group).replicas();
    SimNode survivor = script.cluster.node(before.getLast());
    survivor.kill();
    LastSurvivorTest.drain(script, before.getFirst());
    script.placement(group).replicas().stream()
        .filter(id -> id != survivor.id())
        .forEach(id -> restartOn(EMPTY, script, id));
    survivor.start();
    script.runFor(30 * SECONDS);
    assertThat(script.health().problems())
        .anyMatch(it -> it.contains("is out of date") && it.contains("accept-data-loss"));

    recover(script);
    assertThat(keys(script)).isEqualTo(range(0, 10));
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 10));
  }

  /** Two disks are emptied a moment apart, among writes, a move and a node that falls behind. */
  @ParameterizedTest
  @MethodSource("seeds")
  void nothingIsLostUnlessTheOperatorWasAsked(long seed) {
    Script script = new Script(seed, 3 + (int) (seed % 3), 2, new TreeSum(false), Tuning.DEFAULT);
    Dice dice = script.world.dice();
    List<SimNode> nodes = new ArrayList<>(script.cluster.nodes());
    AcceptedLossTest.stopAuditing(script);
    Collections.shuffle(nodes, dice);
    write(script, 0, 10);
    script.runFor(2 * SECONDS);
    if (nodes.size() > 3 && dice.nextBoolean()) {
      script.operator.drain(nodes.getLast());
    } else if (dice.nextBoolean()) {
      script.cluster.add().isAudited = false;
      script.runFor(dice.nextLong(4 * SECONDS));
    }
    script.runFor(dice.spread(MILLIS, SECONDS));
    SimProcess behind = nodes.get(2).process();
    behind.pause();
    var later = script.space.within(Duration.ofSeconds(3)).write(notes(10, 20));
    boolean isSaved = script.await(later.handle((_, failure) -> failure == null));
    restartOn(EMPTY, script, nodes.get(0).id());
    script.world.timeline().after(dice.spread(MILLIS, 5 * SECONDS), behind::resume);
    script.runFor(dice.spread(MILLIS, 5 * SECONDS));
    restartOn(EMPTY, script, nodes.get(1).id());

    boolean wasAsked = false;
    for (int round = 0; round < 4; round++) {
      script.runFor(15 * SECONDS);
      wasAsked |= acceptLoss(script.cluster, script.clients);
      List<Integer> drained = List.of(nodes.getLast().id());
      // The end of the drain may be among what was lost.
      if (nodes.getLast().hasLeft() && !Removal.plan(script.health(), drained).risky().isEmpty()) {
        AcceptedLossTest.tell(script, drained);
        wasAsked = true;
      }
    }
    assertThat(script.health().problems()).isEmpty();
    write(script, 20, 30);
    assertThat(keys(script))
        .containsAll(range(0, isSaved && !wasAsked ? 20 : 10))
        .containsAll(range(20, 30));
  }

  /** Does what one round of {@code cluster accept-data-loss} does, and says if any group waited. */
  static boolean acceptLoss(SimCluster cluster, SimClients clients) {
    var statuses = cluster.nodes().stream().flatMap(it -> it.status().stream()).toList();
    Health health = Health.of(cluster.liveMap().orElseThrow(), statuses);
    Removal plan = LossAcceptance.plan(health);
    for (int node : plan.survivors()) {
      String address = health.map().member(node).orElseThrow().address();
      var _ = clients.operator().node(address, plan.word(health, List.of()));
    }
    return !plan.waiting().isEmpty();
  }

  private static void recover(Script script) {
    acceptLoss(script.cluster, script.clients);
    script.runFor(20 * SECONDS);
    assertThat(script.health().problems()).isEmpty();
  }

  private static Script unaudited(int nodes) {
    return AcceptedLossTest.unaudited(nodes, 2, new TreeSum(false));
  }

  /** All get the first ten notes, and only the first two nodes the next ten. */
  private static void writeBehindTheThird(Script script) {
    write(script, 0, 10);
    script.runFor(2 * SECONDS);
    script.cluster.node(3).kill();
    write(script, 10, 20);
  }

  private static void assertAllWait(Script script) {
    script.runFor(30 * SECONDS);
    assertThat(script.health().groups())
        .map(Health.GroupHealth::problem)
        .allMatch(
            it -> it.contains("nodes 1, 2 restarted on empty") && it.contains("accept-data-loss"));
    var read = script.space.within(Duration.ofSeconds(5)).readAll(Match.of(Note.class));
    assertThat(Depot.failureOf(script, read)).hasMessageContaining("lost with");
  }

  private static void assertGoesOnFromTheThird(Script script) {
    recover(script);
    assertThat(keys(script)).isEqualTo(range(0, 10));
    assertThat(eras(script)).containsOnly(1L);
    script.cluster.node(3).kill();
    write(script, 10, 15);
    assertThat(keys(script)).isEqualTo(range(0, 15));
  }

  private static SimDisk.Folder restartOn(SimDisk.Folder folder, Script script, int id) {
    SimNode node = script.cluster.node(id);
    node.kill();
    SimDisk.Folder left = node.disk.exchange(folder);
    node.start();
    return left;
  }

  private static void write(Script script, long from, long to) {
    script.await(script.space.write(notes(from, to)));
  }

  private static List<Note> notes(long from, long to) {
    return range(from, to).stream().map(it -> new Note(it, new long[1])).toList();
  }

  private static List<Long> keys(Script script) {
    return script.readAll(Note.class).stream().map(Note::key).sorted().toList();
  }

  private static List<Long> range(long from, long to) {
    return LongStream.range(from, to).boxed().toList();
  }

  private static List<Long> eras(Script script) {
    return script.health().nodes().values().stream()
        .flatMap(it -> it.replicas().stream())
        .map(NodeStatus.Replica::term)
        .map(Eras::of)
        .toList();
  }
}
