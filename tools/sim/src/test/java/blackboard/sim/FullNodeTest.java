package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.Match;
import blackboard.core.health.Capacities;
import blackboard.wire.control.NodeStatus;
import blackboard.wire.memory.Use;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node without room is unfit, if its partners have room and can do without it. */
class FullNodeTest {
  private static final long HEAP_BYTES = 64 << 20;
  private static final long SMALL_HEAP_BYTES = 8 << 20;

  /** They take twice the small heap. */
  private static final int BOXES = 300;

  record Box(long id, byte[] text) {}

  private static final Program STORE =
      rules -> rules.bag(Box.class, rules.hashed(Long.class), Box::id);

  private static Box box(long id) {
    return new Box(id, new byte[50_000]);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFullDiskHoldsUpNoWriteAndItsNodeReturnsWithRoom(boolean leads) {
    Script script = new Script(3, 1, STORE);
    int leader = script.leader(script.partition(0)).id();
    SimNode full = script.cluster.node(leads ? leader : leader % 3 + 1);
    full.disk.fill(0);
    write(script, 0, 20);
    assertThat(script.health().problems().getFirst())
        .startsWith("node " + full.id() + ": it is unfit")
        .contains("its disk");

    full.disk.makeRoom();
    script.cluster.await(
        "health", 3 * SECONDS, () -> script.health().problems().stream().findFirst());
    script.runFor(15 * SECONDS);
    assertThat(script.health().problems()).isEmpty();
  }

  @Test
  void aDiskThatFillsAgainSoonAfterItsReturnHasNoWriteRefused() {
    Script script = new Script(3, 1, STORE);
    SimNode full = script.cluster.node(script.leader(script.partition(0)).id() % 3 + 1);
    for (int shortage = 0; shortage < 2; shortage++) {
      full.disk.fill(700 << 10);
      write(script, 100 * shortage, 100 * shortage + 60);
      assertThat(full.isUnfit()).isTrue();
      script.runFor(3 * SECONDS);
      full.disk.makeRoom();
      assertThat(script.world.timeline().runUntil(() -> !full.isUnfit(), 20 * SECONDS)).isTrue();
    }
  }

  @Test
  void aDiskThatFillsJustAsItsNodeReturnsIsGivenUpWithinASecond() {
    Script script = new Script(3, 1, STORE);
    SimNode full = script.cluster.node(script.leader(script.partition(0)).id() % 3 + 1);
    for (int shortage = 0; shortage < 3; shortage++) {
      full.disk.fill(700 << 10);
      assertThat(script.world.timeline().runUntil(full::isUnfit, SECONDS)).isTrue();
      full.disk.makeRoom();
      assertThat(script.world.timeline().runUntil(() -> !full.isUnfit(), 20 * SECONDS)).isTrue();
    }
  }

  @Test
  void disksThatFillAtAboutTheSameMomentLeaveAMajority() {
    for (int gapMillis = 0; gapMillis < 400; gapMillis += 25) {
      Script script = new Script(3, 1, STORE);
      write(script, 0, 2);
      script.cluster.node(2).disk.fill(700 << 10);
      script.runFor(gapMillis * MILLIS);
      script.cluster.node(3).disk.fill(700 << 10);
      for (int i = 0; i < 100; i++) {
        script.runFor(20 * MILLIS);
        assertThat(unfit(script)).hasSizeLessThan(2);
      }
      assertThat(script.await(script.space.take(Match.of(Box.class)))).isPresent();
    }
  }

  @Test
  void replicasThatHaveMovedAwayAreNoReasonToReturnToAFullDisk() {
    Script script = new Script(4, 4, STORE);
    write(script, 0, 20);
    SimNode node = script.cluster.node(4);
    NodeStatus before = node.status().orElseThrow();
    node.kill();
    script.runFor(45 * SECONDS);

    assertThat(new Capacities(script.health(), before).wouldShrink()).isFalse();
  }

  @Test
  void equalHeapsRefuseWritesAndAllStay() {
    Script script = new Script(3, 3, STORE, SMALL_HEAP_BYTES);
    int id = 0;
    while (script.await(script.space.write(box(id)).handle((_, failure) -> failure == null))) {
      assertThat(++id).isLessThan(BOXES);
    }
    script.runFor(20 * SECONDS);
    assertThat(script.world.coverage().of("node: withdrew")).isZero();
    assertThat(Depot.failureOf(script, script.space.write(box(id))).reason())
        .isEqualTo(Reason.FULL);
  }

  @Test
  void itStaysWhileAPartnerIsDownAndReturnsWhenOneDies() {
    Script script = new Script(3, 1, STORE);
    write(script, 0, 2);
    script.cluster.node(1).kill();
    script.cluster.node(3).disk.fill(700 << 10);
    script.runFor(5 * SECONDS);
    assertThat(unfit(script)).isEmpty();

    script.cluster.node(1).start();
    script.runFor(8 * SECONDS);
    assertThat(unfit(script)).containsExactly(3);

    script.cluster.node(2).kill();
    AsyncSpace hasty = script.space.within(Duration.ofSeconds(3));
    assertThat(script.await(hasty.take(Match.of(Box.class)))).isPresent();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 100})
  void aSmallNodeLetsTheOthersFillAndReturnsOnlyToWhatFits(int partitions) {
    Script script = new Script(3, partitions, STORE, HEAP_BYTES);
    SimNode small = shrink(script);
    write(script, 0, BOXES);
    script.runFor(60 * SECONDS);
    assertThat(unfit(script)).containsExactly(small.id());
    assertThat(script.world.coverage().of("node: withdrew")).isOne();

    for (int left = BOXES; left > 20; ) {
      left -= script.await(script.space.take(Match.of(Box.class), 5, Duration.ZERO)).size();
    }
    script.runFor(20 * SECONDS);
    assertThat(script.health().problems()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 100})
  void aSmallNodeThatReturnsForAnElectionTakesOnlyWhatFits(int partitions) {
    Script script = new Script(3, partitions, STORE, HEAP_BYTES);
    SimNode small = shrink(script);
    write(script, 0, BOXES);
    script.cluster.node(2).kill();
    script.runFor(20 * SECONDS);
    assertThat(small.isUnfit()).isFalse();
    assertThat(small.memory().heldBytes(Use.TUPLES)).isLessThan(small.memory().limitBytes());

    script.cluster.node(2).start();
    script.runFor(10 * SECONDS);
    write(script, BOXES, BOXES + 20);
    assertThat(script.readAll(Box.class)).hasSize(BOXES + 20);
  }

  @ParameterizedTest
  @CsvSource({"1, 512", "3, 512", "100, 512", "3, 64000"})
  void aSmallNodeTakesOnlyWhatFitsFromALeaderThatHasJustRestarted(int partitions, long logKib) {
    Script script = Script.withLog(partitions, STORE, HEAP_BYTES, logKib << 10);
    SimNode small = shrink(script);
    write(script, 0, BOXES);
    script.cluster.node(2).kill();
    script.cluster.node(1).kill();
    script.cluster.node(1).start();
    script.runFor(20 * SECONDS);
    assertThat(small.memory().heldBytes(Use.TUPLES)).isLessThan(small.memory().limitBytes());

    script.cluster.node(2).start();
    assertServesBeside(small, script);
  }

  @ParameterizedTest
  @CsvSource({"1, 512", "3, 512", "100, 512", "3, 64000"})
  void afterAPowerCutTheLargeNodesServeWithoutTheSmallOne(int partitions, long logKib) {
    Script script = Script.withLog(partitions, STORE, HEAP_BYTES, logKib << 10);
    SimNode small = shrink(script);
    write(script, 0, BOXES);
    for (int node = 1; node <= 3; node++) script.cluster.node(node).cutPower();
    for (int node = 1; node <= 3; node++) script.cluster.node(node).start();
    assertServesBeside(small, script);
  }

  /** Some of its replicas are weighed just after others were given their entries. */
  @ParameterizedTest
  @ValueSource(ints = {4, 9, 10, 13, 17, 31})
  void aSmallNodeCountsEntriesThatItsMachinesHaveYetToApply(int moment) {
    Script script = Script.withLog(100, STORE, HEAP_BYTES, 512 << 10);
    SimNode small = shrink(script);
    script.runFor(moment * 37L * MILLIS);
    write(script, 0, BOXES);
    for (int node = 1; node <= 3; node++) script.cluster.node(node).cutPower();
    for (int node = 1; node <= 3; node++) script.cluster.node(node).start();
    assertServesBeside(small, script);
  }

  /** Expected to fail: a leader that has just restarted cannot yet say that the state would fit. */
  @Test
  void knownIssueASmallNodeRefusesARestartedLeadersEntriesThatWouldFit() {
    Script few = missAndMeetARestartedLeader(5);
    assertThat(few.await(few.space.count(Match.of(Box.class)))).isEqualTo(5);
    Script many = missAndMeetARestartedLeader(40);
    assertThatThrownBy(() -> many.await(many.space.count(Match.of(Box.class))))
        .hasMessageContainingAll("Refused", "is not available");
    assertThat(many.cluster.leader(many.partition(0))).isEmpty();
  }

  private static Script missAndMeetARestartedLeader(int boxes) {
    Script script = Script.withLog(1, STORE, HEAP_BYTES, 64 << 20);
    SimNode small = shrink(script);
    small.kill();
    script.runFor(5 * SECONDS);
    write(script, 0, boxes);
    script.cluster.node(2).kill();
    script.cluster.node(1).kill();
    script.cluster.node(1).start();
    small.start();
    script.runFor(30 * SECONDS);
    return script;
  }

  private static void assertServesBeside(SimNode small, Script script) {
    script.runFor(20 * SECONDS);
    assertThat(small.memory().heldBytes(Use.TUPLES)).isLessThan(small.memory().limitBytes());
    write(script, BOXES, BOXES + 20);
    assertThat(script.readAll(Box.class)).hasSize(BOXES + 20);
  }

  @Test
  void aNodeThatIsAsLargeAsItsRestartedLeaderTakesAllThatItHasMissed() {
    Script script = Script.withLog(3, STORE, HEAP_BYTES, 64 << 20);
    script.cluster.node(3).kill();
    write(script, 0, BOXES);
    script.cluster.node(2).kill();
    script.cluster.node(1).kill();
    script.cluster.node(1).start();
    script.cluster.node(3).start();
    assertServesBeside(script.cluster.node(3), script);
  }

  @Test
  void aSmallNodesReplicasAreRebuiltElsewhereAndItDoesNotRefill() {
    Script script = new Script(3, 6, STORE, HEAP_BYTES);
    shrink(script);
    write(script, 0, BOXES);
    script.cluster.add();
    script.runFor(120 * SECONDS);
    assertThat(script.health().problems()).isEmpty();
    assertThat(script.world.coverage().of("node: withdrew")).isOne();
    assertThat(script.readAll(Box.class)).hasSize(BOXES);
  }

  @Test
  void aSmallNodeThatReturnsToTooMuchHoldsUpNoWrite() {
    Script script = new Script(3, 100, STORE, HEAP_BYTES);
    SimNode small = script.cluster.node(3);
    small.kill();
    write(script, 0, BOXES);
    small.setHeapBytes(SMALL_HEAP_BYTES);
    small.start();
    script.runFor(10 * SECONDS);
    write(script, BOXES, BOXES + 20);
  }

  private static SimNode shrink(Script script) {
    SimNode small = script.cluster.node(3);
    small.kill();
    small.setHeapBytes(SMALL_HEAP_BYTES);
    small.start();
    script.runFor(10 * SECONDS);
    return small;
  }

  private static void write(Script script, int from, int to) {
    for (int id = from; id < to; id++) {
      script.await(script.space.within(Duration.ofSeconds(2)).write(box(id)));
    }
  }

  private static List<Integer> unfit(Script script) {
    return script.cluster.nodes().stream().filter(SimNode::isUnfit).map(SimNode::id).toList();
  }
}
