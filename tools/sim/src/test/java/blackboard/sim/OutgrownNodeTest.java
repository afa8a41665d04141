package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.client.Match;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.memory.Use;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A space grows while a small node is away. A node fails the test if it passes its budget. */
class OutgrownNodeTest {
  private static final long HEAP_BYTES = 64 << 20;
  private static final int BOXES = 200;

  record Box(long id, byte[] text) {}

  private static final Program STORE =
      rules -> rules.bag(Box.class, rules.hashed(Long.class), Box::id);

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 100})
  void itStaysBehindAndSaysSoUntilTheTuplesFit(int partitions) {
    Script script = new Script(3, partitions, STORE, HEAP_BYTES);
    SimNode small = growWithout(script);
    small.setHeapBytes(8 << 20);
    small.start();
    script.runFor(40 * SECONDS);
    assertThat(small.memory().heldBytes(Use.TUPLES)).isLessThan(small.memory().limitBytes());
    assertThat(problemsOf(script, small)).contains("is behind", "no room to catch up");

    for (int left = BOXES; left > 20; ) {
      left -= script.await(script.space.take(Match.of(Box.class), 5, Duration.ZERO)).size();
    }
    script.runFor(10 * SECONDS);
    assertThat(problemsOf(script, small)).isEmpty();
    int kept = script.readAll(Box.class).size();
    script.cluster.node(1).kill();
    script.await(script.space.write(new Box(-1, new byte[0])));
    assertThat(script.readAll(Box.class)).hasSize(kept + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void withRoomItCatchesUp(int partitions) {
    Script script = new Script(3, partitions, STORE, HEAP_BYTES);
    SimNode small = growWithout(script);
    small.setHeapBytes(15 << 20);
    small.start();
    script.runFor(10 * SECONDS);
    assertThat(problemsOf(script, small)).doesNotContain("is behind");
    assertThat(small.memory().heldBytes(Use.TUPLES)).isGreaterThan(BOXES * 50_000L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void itDoesNotReplayALogThatGrewAndShrankAgain(int partitions) {
    Script script = Script.withLog(partitions, STORE, HEAP_BYTES, HEAP_BYTES);
    SimNode small = growWithout(script);
    for (int left = BOXES; left > 20; ) {
      left -= script.await(script.space.take(Match.of(Box.class), 5, Duration.ZERO)).size();
    }
    small.setHeapBytes(8 << 20);
    small.start();
    script.rest();
    assertThat(problemsOf(script, small)).isEmpty();
    script.cluster.checkReplicasAgree();
  }

  @ParameterizedTest
  @CsvSource({
    "1,heap,1",
    "2,heap,64",
    "1 2,heap,1",
    "1 2,heap,64",
    "1,disk,1",
    "2,disk,64",
    "1 2,disk,64"
  })
  void itsPartnersRecoverFromTheirRebootsWithoutIt(
      String rebooted, String lacking, long logMegabytes) {
    Script script = Script.withLog(3, STORE, HEAP_BYTES, logMegabytes << 20);
    SimNode small = growWithout(script);
    if (lacking.equals("heap")) {
      small.setHeapBytes(8 << 20);
    } else {
      small.disk.fill(2 << 20);
    }
    small.start();

    for (int round = 1; round <= 3; round++) {
      script.runFor(10 * SECONDS);
      assertThat(problemsOf(script, small)).containsAnyOf("is behind", "is unfit");
      List<SimNode> nodes =
          script.cluster.nodes().stream().filter(it -> rebooted.contains("" + it.id())).toList();
      nodes.forEach(SimNode::cutPower);
      script.runFor(5 * SECONDS);
      nodes.forEach(SimNode::start);
      assertThat(script.readAll(Box.class)).hasSize(BOXES + round - 1);
      script.runFor(10 * SECONDS);
      script.await(script.space.write(new Box(-round, new byte[0])));
    }
  }

  /** That leader tells no size before its first commit, for which it needs this very node. */
  @Test
  void onceItHasRoomItFollowsALeaderThatHasJustRestarted() {
    Script script = Script.withLog(1, STORE, HEAP_BYTES, 4 << 20);
    SimNode small = growWithout(script);
    small.start();
    script.runFor(SECONDS / 1000);
    Runnable makeRoom = small.crowd(1 << 20);
    script.runFor(10 * SECONDS);
    assertThat(problemsOf(script, small)).contains("no room to catch up");

    script.cluster.node(2).kill();
    script.cluster.node(1).kill();
    script.cluster.node(1).start();
    script.runFor(5 * SECONDS);
    makeRoom.run();
    script.runFor(30 * SECONDS);
    assertThat(script.await(script.space.count(Match.of(Box.class)))).isEqualTo(BOXES);
  }

  /** Expected to fail: a disk with no room at all saves no vote, so its node cannot abstain. */
  @Test
  void knownIssueAPartnersRebootStopsTheSpaceIfItsDiskIsWhollyFull() {
    rebootAPartner(false);
    assertThatThrownBy(() -> rebootAPartner(true)).hasMessageContaining("after the reboot");
  }

  private static void rebootAPartner(boolean isDiskFull) {
    Script script = Script.withLog(3, STORE, HEAP_BYTES, 1 << 20);
    SimNode small = growWithout(script);
    small.setHeapBytes(8 << 20);
    small.start();
    script.runFor(10 * SECONDS);
    if (isDiskFull) small.disk.fill(-small.disk.usedBytes());
    // Its log has room written ahead, which a restart leaves behind.
    small.kill();
    small.start();
    script.runFor(10 * SECONDS);
    assertThat(script.await(script.space.count(Match.of(Box.class)))).isEqualTo(BOXES);

    script.cluster.node(1).cutPower();
    script.cluster.node(1).start();
    script.runFor(30 * SECONDS);
    assertThatCode(() -> script.await(script.space.count(Match.of(Box.class))))
        .as("after the reboot")
        .doesNotThrowAnyException();
  }

  @Test
  void aCheckpointThatIsStillLoadingCountsAgainstItsRoom() {
    returnWhileLoading(1, 50_000);
  }

  /** A checkpoint's file says nothing of what each row costs beside its bytes. */
  @Test
  void soDoesOneOfSmallRows() {
    returnWhileLoading(1150, 0);
  }

  /** Each of two partitions takes two thirds of its account, and it has only one of them. */
  private static void returnWhileLoading(int boxesPerWrite, int bytes) {
    Program ranged = rules -> rules.bag(Box.class, rules.ranged(2), Box::id);
    Script script = Script.withLog(2, ranged, HEAP_BYTES, 1 << 20);
    SimNode small = script.cluster.node(3);
    for (int key = 1; key >= 0; key--) {
      for (int i = 0; i < 85; i++) {
        script.await(script.space.write(nCopies(boxesPerWrite, new Box(key, new byte[bytes]))));
      }
      if (key == 1) small.kill();
      script.runFor(35 * SECONDS);
    }
    small.setHeapBytes(8 << 20);
    small.start();
    small.slowDownWorkers(1000);
    script.runFor(2 * SECONDS);
    small.slowDownWorkers(1);
    script.runFor(40 * SECONDS);
    assertThat(problemsOf(script, small)).contains("no room to catch up");
  }

  private static SimNode growWithout(Script script) {
    SimNode small = script.cluster.node(3);
    small.kill();
    script.runFor(35 * SECONDS);
    for (int id = 0; id < BOXES; id++) {
      script.await(script.space.write(new Box(id, new byte[50_000])));
    }
    return small;
  }

  private static String problemsOf(Script script, SimNode node) {
    var reply = script.clients.operator().node(node.address(), new NodeRequest.GetStatus());
    return String.join("\n", ((NodeReply.Status) script.await(reply)).status().problems());
  }
}
