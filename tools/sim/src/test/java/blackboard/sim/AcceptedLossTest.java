package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.Match;
import blackboard.core.health.Health;
import blackboard.core.health.Removal;
import blackboard.sim.TreeSum.Note;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.Member;
import blackboard.wire.control.SpentVersions;
import blackboard.wire.space.SpaceSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What an operator has accepted to lose must not take with it what survived, or what came later.
 */
class AcceptedLossTest {
  @Test
  void aControlGroupThatLostItsMajorityGoesOnFromTheNewestMap() {
    Script script = unaudited(5, 1);
    List<Integer> voters = script.placement(Group.CONTROL).replicas();
    SimNode behind = script.cluster.node(voters.getLast());
    behind.kill();
    script.runFor(10 * SECONDS);
    SpaceSpec later = script.await(script.clients.create("later", new TreeSum(false), 1, false));
    script.runFor(2 * SECONDS);
    ClusterMap newest = script.cluster.liveMap().orElseThrow();

    voters.subList(0, 2).forEach(id -> script.cluster.node(id).destroy());
    behind.start();
    script.world.timeline().runUntil(() -> behind.status().isPresent(), 10 * SECONDS);
    remove(script, voters.subList(0, 2));

    SpaceSpec next = script.await(script.clients.create("next", new TreeSum(false), 1, false));
    script.runFor(5 * SECONDS);
    assertThat(script.cluster.staying())
        .allMatch(node -> node.map().orElseThrow().space("next").isPresent());
    // The dead are marked down about now, and that version may be on its way.
    script.world.timeline().runUntil(() -> mapVersions(script) == 1, SECONDS / 10);
    assertThat(next.id()).isGreaterThan(later.id());
    ClusterMap map = behind.map().orElseThrow();
    assertThat(map.version()).isGreaterThan(newest.version());
    assertThat(map.specs()).map(SpaceSpec::name).containsExactly("test", "later", "next");
    Codec<ClusterMap> maps = Codec.of(ClusterMap.class);
    assertThat(script.cluster.staying())
        .map(node -> maps.encode(node.map().orElseThrow()))
        .containsOnly(maps.encode(map));
  }

  private static long mapVersions(Script script) {
    return script.cluster.staying().stream()
        .map(node -> node.map().orElseThrow().version())
        .distinct()
        .count();
  }

  @Test
  void noNumberIsUsedAgainThoughNoSurvivorHasSeenIt() {
    Script script = unaudited(3, 1);
    SimNode survivor = script.cluster.node(3);
    survivor.kill();
    SpaceSpec lost = script.await(script.clients.create("staging", new TreeSum(false), 1, false));
    for (int i = 0; i < 40; i++) {
      script.await(script.clients.pause(script.spec, "add", i % 2 == 0));
    }
    script.runFor(2 * SECONDS);
    ClusterMap lostMap = script.cluster.liveMap().orElseThrow();
    loseAllBut(script, survivor);

    SpaceSpec next = script.await(script.clients.create("staging", new TreeSum(false), 1, false));
    ClusterMap map = survivor.map().orElseThrow();
    assertThat(next.id()).isGreaterThan(lost.id());
    assertThat(next.firstVersion()).isGreaterThanOrEqualTo(SpentVersions.Name.of(lost).end());
    assertThat(map.version()).isGreaterThan(lostMap.version());
    assertThat(map.specs().getFirst().revision())
        .isGreaterThan(lostMap.specs().getFirst().revision());
    script.await(script.space.write(script.onePerPartition()));
    script.finish();
  }

  @Test
  void onlyACursorThatHasPassedLostEventsExpires() {
    Script script = unaudited(3, 1);
    String first = script.await(script.space.watch(Match.of(Note.class)));
    script.await(script.space.write(new Note(0, new long[1])));
    script.runFor(2 * SECONDS);
    SimNode survivor = script.cluster.node(3);
    survivor.kill();
    script.await(script.space.write(new Note(1, new long[1])));
    String cursor = script.await(script.space.poll(first, Note.class, Duration.ZERO)).cursor();
    loseAllBut(script, survivor);

    script.await(script.space.write(List.of(new Note(2, new long[1]), new Note(3, new long[1]))));
    assertThat(
            Depot.failureOf(script, script.space.poll(cursor, Note.class, Duration.ZERO)).reason())
        .isEqualTo(Reason.EXPIRED);

    List<Note> seen = new ArrayList<>();
    String next = first;
    for (int i = 0; i < 4; i++) {
      var events = script.await(script.space.poll(next, Note.class, Duration.ZERO));
      seen.addAll(events.tuples());
      next = events.cursor();
    }
    assertThat(seen).map(Note::key).containsExactly(0L, 2L, 3L);
  }

  static void loseAllBut(Script script, SimNode survivor) {
    script.cluster.nodes().subList(0, 2).forEach(SimNode::destroy);
    survivor.start();
    script.runFor(5 * SECONDS);
    remove(script, List.of(1, 2));
    script.runFor(5 * SECONDS);
  }

  /** It learns of them from the operator, or else from their calls. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theSurvivingVoterTakesTheMapOfNodesThatItsOwnLacks(boolean operatorKnowsThem) {
    Script script = unaudited(3, 1);
    SimNode survivor = script.cluster.node(3);
    survivor.kill();
    SimNode newer = script.cluster.add();
    newer.isAudited = false;
    script.runFor(3 * SECONDS);
    script.await(script.clients.create("later", new TreeSum(false), 1, false));
    script.runFor(2 * SECONDS);
    script.cluster.nodes().subList(0, 2).forEach(SimNode::destroy);
    survivor.notInJoin = List.of(newer);
    if (operatorKnowsThem) {
      newer.process().pause();
    }
    survivor.start();
    script.runFor(15 * SECONDS);
    ClusterMap own = survivor.map().orElseThrow();
    assertThat(own.member(4)).isEmpty();

    List<Integer> gone = List.of(1, 2);
    Health health =
        operatorKnowsThem
            ? Health.of(
                newer.map().orElseThrow(),
                List.of(survivor.status().orElseThrow(), newer.status().orElseThrow()))
            : Health.of(own, List.of(survivor.status().orElseThrow()));
    var word = Removal.plan(health, gone).word(health, gone);
    script.await(script.clients.operator().node(survivor.address(), word));
    if (operatorKnowsThem) {
      newer.process().resume();
    }
    script.runFor(10 * SECONDS);
    ClusterMap map = survivor.map().orElseThrow();
    assertThat(map.term()).isGreaterThan(own.term());
    assertThat(map.specs()).map(SpaceSpec::name).containsExactly("test", "later");
  }

  @Test
  void groupsThatAreDownToOneVoterGiveUpADeadNewcomer() {
    Script script = unaudited(3, 1);
    for (int i = 0; i < 3; i++) {
      script.cluster.add().isAudited = false;
    }
    script.runFor(15 * SECONDS);
    assertThat(script.placement(Group.CONTROL).replicas()).containsOnly(1, 2, 3);
    Stream.of(1, 2, 4).map(script.cluster::node).forEach(SimNode::destroy);
    script.cluster.markDrained(4);
    script.runFor(2 * SECONDS);
    remove(script, List.of(1, 2));

    script.runFor(60 * SECONDS);
    assertThat(script.moves()).isEmpty();
    assertThat(script.placement(Group.CONTROL).replicas()).containsOnly(3, 5, 6);
    assertThat(script.placement(script.partition(0)).replicas()).containsOnly(3, 5, 6);
  }

  @Test
  void theOneSurvivorDoesNotYieldToANodeWhoseAdmissionWasLost() {
    Script script = unaudited(3, 1);
    SimNode survivor = script.cluster.node(3);
    survivor.kill();
    SimNode unknown = script.cluster.add();
    unknown.isAudited = false;
    script.runFor(3 * SECONDS);
    unknown.process().pause();
    script.cluster.markDrained(4);
    script.cluster.nodes().subList(0, 2).forEach(SimNode::destroy);
    survivor.start();
    script.runFor(5 * SECONDS);
    remove(script, List.of(1, 2));
    script.runFor(15 * SECONDS);

    unknown.process().resume();
    script.runFor(10 * SECONDS);
    script.await(script.space.write(script.onePerPartition()));
  }

  @Test
  void aNodeWhoseAdmissionWasLostKeepsItsReplicasThoughOthersHaveJoinedSince() {
    Script script = unaudited(3, 4);
    SimNode survivor = script.cluster.node(3);
    survivor.kill();
    SimNode unknown = script.cluster.add();
    unknown.isAudited = false;
    script.runFor(60 * SECONDS);
    assertThat(unknown.status().orElseThrow().replicas()).isNotEmpty();
    unknown.kill();
    script.cluster.markDrained(4);
    loseAllBut(script, survivor);
    script.cluster.add().isAudited = false;
    script.runFor(10 * SECONDS);

    unknown.start();
    script.runFor(10 * SECONDS);
    assertThat(unknown.hasLeft()).isTrue();
    assertThat(survivor.map().orElseThrow().members()).extracting(Member::id).containsExactly(3, 5);
    assertThat(survivor.map().orElseThrow().roll().lastNode()).isGreaterThan(1000);
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 120})
  void aRemovedMajoritysMapsReachNoSurvivor(int changes) {
    Script script = unaudited(3, 1);
    List<SimNode> removed = script.cluster.nodes().subList(0, 2);
    SimNode survivor = script.cluster.node(3);
    removed.forEach(node -> node.process().pause());
    script.runFor(3 * SECONDS);
    remove(script, List.of(1, 2));
    script.runFor(15 * SECONDS);
    assertThat(survivor.map().orElseThrow().members()).hasSize(1);
    SpaceSpec spec = survivor.map().orElseThrow().specs().getFirst();

    survivor.kill();
    removed.forEach(node -> node.process().resume());
    for (int i = 0; i < changes; i++) {
      script.await(script.clients.pause(script.spec, "add", i % 2 == 0));
    }
    // They do not find it there, and it asks them for the map while it has no leader.
    survivor.moveTo("elsewhere:7000");
    survivor.cutPower();
    survivor.start();
    script.runFor(10 * SECONDS);

    ClusterMap map = survivor.map().orElseThrow();
    assertThat(map.members()).hasSize(1);
    assertThat(map.specs()).usingRecursiveFieldByFieldElementComparator().containsExactly(spec);
  }

  @ParameterizedTest
  @ValueSource(strings = {"checkpoint-1-0-", "checkpoint-1-1-", "checkpoint-0-0-"})
  void aLoneNodeGoesOnWithWhatIsLeftOfALostCheckpoint(String lost) {
    Script script = unaudited(1, 2);
    SimNode only = script.cluster.node(1);
    fill(script);
    restartWithout(only, lost);
    assertWorks(script);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aLoneNodeKeepsACheckpointThatOnlyTheLostEndOfItsLogNames(int checkpoints) {
    Script script = new Script(1, 1, new TreeSum(false));
    stopAuditing(script);
    SimNode only = script.cluster.node(1);
    Set<String> seen = new HashSet<>();
    int written = 0;
    while (seen.size() < checkpoints) {
      script.await(
          script.space.write(new Note(written++, script.world.dice().longs(1000).toArray())));
      only.disk.copy().keySet().stream()
          .filter(it -> it.startsWith("checkpoint-1-"))
          .forEach(seen::add);
    }
    script.runFor(5 * SECONDS);
    restartWithout(only, "log-");

    assertThat(script.readAll(Note.class).size()).isGreaterThan(written * 9 / 10);
  }

  enum Newcomer {
    RETURNS,
    RETURNS_EMPTY,
    IS_REMOVED
  }

  static Stream<Arguments> losses() {
    return Stream.of("checkpoint-1-0-", "checkpoint-0-0-", "log-")
        .flatMap(lost -> Stream.of(Newcomer.values()).map(fate -> Arguments.of(lost, fate)));
  }

  /** The newcomer has entries that the first node loses, but has yet to vote. */
  @ParameterizedTest
  @MethodSource("losses")
  void soDoesOneWhoseClusterWasGrowing(String lost, Newcomer fate) {
    Script script = unaudited(1, 2);
    SimNode first = script.cluster.node(1);
    fill(script);
    SimNode newcomer = script.cluster.add();
    newcomer.isAudited = false;
    Group filled = lost.contains("-0-0-") ? Group.CONTROL : script.partition(0);
    script.world.timeline().runUntil(() -> holdsEntries(newcomer, filled), 30 * SECONDS);
    Runnable mend = script.isolate(newcomer);
    script.runFor(SECONDS);
    newcomer.kill();
    mend.run();
    assertThat(script.placement(filled).settled()).isFalse();

    restartWithout(first, lost);
    script.runFor(5 * SECONDS);
    first.kill();
    first.start();
    script.runFor(5 * SECONDS);
    if (fate == Newcomer.IS_REMOVED) {
      newcomer.destroy();
      remove(script, List.of(2));
    } else {
      if (fate == Newcomer.RETURNS_EMPTY) {
        newcomer.disk.restore(Map.of());
      }
      newcomer.start();
    }
    script.runFor(15 * SECONDS);
    assertThat(script.moves()).isEmpty();
    assertThat(script.cluster.staying())
        .flatMap(node -> node.status().orElseThrow().replicas())
        .allMatch(it -> it.sure() && it.voters().size() == script.cluster.staying().size());
    assertWorks(script);
  }

  private static boolean holdsEntries(SimNode node, Group group) {
    return node.status().stream()
        .flatMap(status -> status.replicas().stream())
        .anyMatch(it -> it.group().equals(group) && it.lastIndex() > 0);
  }

  private static void fill(Script script) {
    for (long key = 0; key < 400; key++) {
      long[] words =
          LongStream.range(key, key + 1000).map(it -> it * 0x9E3779B97F4A7C15L).toArray();
      script.await(script.space.write(new Note(key, words)));
      if (key % 4 == 0) {
        script.await(script.clients.pause(script.spec, "add", key % 8 == 0));
      }
    }
    script.runFor(5 * SECONDS);
  }

  /** Of the log, only the end of the last file is lost. */
  private static void restartWithout(SimNode node, String lost) {
    node.kill();
    var files = new TreeMap<>(node.disk.copy());
    if (lost.equals("log-")) {
      byte[] last = files.lowerEntry("log.").getValue();
      Arrays.fill(last, 200, last.length, (byte) 7);
    } else {
      assertThat(files.keySet().removeIf(name -> name.startsWith(lost))).isTrue();
    }
    node.disk.restore(files);
    node.acceptsLoss = true;
    node.start();
  }

  private static void assertWorks(Script script) {
    List<Note> everywhere = script.onePerPartition();
    script.await(script.space.write(everywhere));
    assertThat(script.readAll(Note.class).size()).isBetween(150, 400);
    script.await(script.clients.create("next", new TreeSum(false), 1, false));
    AsyncSpace next = script.await(script.clients.operator().space("next"));
    assertThat(script.await(next.count(Match.of(Note.class)))).isZero();
  }

  private static Script unaudited(int nodes, int partitions) {
    return unaudited(nodes, partitions, new TreeSum(false));
  }

  /** A group that goes back has two histories, which is what the operator has accepted. */
  static Script unaudited(int nodes, int partitions, Program program) {
    Script script = new Script(nodes, partitions, program);
    stopAuditing(script);
    return script;
  }

  static void stopAuditing(Script script) {
    for (SimNode node : script.cluster.nodes()) {
      node.isAudited = false;
      node.kill();
      node.start();
    }
    script.runFor(10 * SECONDS);
  }

  /** As the command does with {@code --accept-data-loss}, up to its wait for the moves. */
  static void remove(Script script, List<Integer> gone) {
    gone.forEach(script.cluster::markDrained);
    assertThat(tell(script, gone).obstacles()).isEmpty();
    script.await(script.clients.change(new ControlRequest.Remove(1, gone, true)));
  }

  static Removal tell(Script script, List<Integer> gone) {
    Health health = health(script, gone);
    Removal removal = Removal.plan(health, gone);
    var abandon = removal.word(health, gone);
    for (int node : removal.survivors()) {
      script.await(script.clients.operator().node(script.cluster.node(node).address(), abandon));
    }
    return removal;
  }

  static Health health(Script script) {
    return health(script, List.of());
  }

  private static Health health(Script script, List<Integer> silent) {
    List<SimNode> rest =
        script.cluster.nodes().stream()
            .filter(node -> node.isRunning() && !silent.contains(node.id()))
            .toList();
    return Health.of(
        rest.stream()
            .flatMap(node -> node.map().stream())
            .max(Comparator.comparingLong(ClusterMap::version))
            .orElseThrow(),
        rest.stream().flatMap(node -> node.status().stream()).toList());
  }
}
