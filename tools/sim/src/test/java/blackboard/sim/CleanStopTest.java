package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.sim.TreeSum.Note;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.NodeStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that has stopped cleanly proves that its folder is the latest, and no copy can. */
class CleanStopTest {
  private Script script = new Script(3, 2, new TreeSum(false));
  private long noteCount;

  @Test
  void aPartnerOfADeadNodeRebootsAgainAndAgain() {
    node(3).cutPower();
    for (int round = 0; round < 4; round++) {
      assertServes();
      SimNode rebooted = node(1 + round % 2);
      stop(rebooted);
      rebooted.cutPower();
      rebooted.start();
    }
    assertServes();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aPlainRestartOutlivesTheDeathOfEitherPartner(int dead) {
    stop(node(1));
    node(dead).cutPower();
    node(1).start();
    assertServes();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inALargerClusterARestartOutlivesAnyOneDeath(boolean reboots) {
    script = new Script(9, 9, new TreeSum(false));
    for (int dead = 2; dead <= 9; dead++) {
      stop(node(1));
      node(dead).cutPower();
      if (reboots) {
        node(1).cutPower();
      }
      node(1).start();
      assertServes();
      node(dead).start();
      script.rest();
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 2, false", "1, 3, false", "2, 3, false", "1, 2, true"})
  void afterAllHaveStoppedInTurnAnyTwoServe(int one, int other, boolean secondRestartsFirst) {
    assertServes();
    stop(node(1));
    assertServes();
    if (secondRestartsFirst) {
      stop(node(2));
      node(2).start();
      assertServes();
    }
    stop(node(2));
    stop(node(3));

    node(one).start();
    node(other).start();
    assertServes();
  }

  @Test
  void aPartnerThatCameBackFromAStopAndThenDiedCountsAsDead() {
    stop(node(3));
    node(3).start();
    assertServes();
    stopBesideDeadThird();
    node(1).cutPower();
    node(1).start();
    assertServes();
  }

  @Test
  void aKeeperThatComesLateStillVouches() {
    stopBesideDeadThird();
    node(2).kill();
    node(1).start();
    script.runFor(10 * SECONDS);
    node(1).cutPower();
    node(1).start();
    script.runFor(10 * SECONDS);
    node(2).start();
    assertServes();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyOfTheStoppedFolderIsUnsureOnceTheOriginalHasRun(boolean reboots) {
    Map<String, byte[]> copy = stopBesideDeadThird();
    if (reboots) {
      node(1).cutPower();
    }
    node(1).start();
    assertServes();

    restore(node(1), copy);
    assertUnsure(node(1));
    node(3).start();
    assertServes();
  }

  @Test
  void theWitnessDoesNotLetAFolderGoOnWithItsTokenUnspent() {
    stopBesideDeadThird();
    node(2).kill();
    node(1).start();
    node(3).start();
    assertUnsure(node(1));
  }

  @Test
  void anOldCopyOfTheKeeperRedeemsNothing() {
    Map<String, byte[]> copy = stopBesideDeadThird();
    Map<String, byte[]> keepersCopy = node(2).disk.copy();
    node(1).start();
    assertServes();

    restore(node(2), keepersCopy);
    restore(node(1), copy);
    assertUnsure(node(1));
  }

  @Test
  void aKeeperThatIsKilledAsItVouchesHasSavedThat() {
    Map<String, byte[]> copy = stopBesideDeadThird();
    node(2).slowDownDisk(50);
    node(1).start();
    var coverage = script.world.coverage();
    assertThat(
            script.world.timeline().runUntil(() -> coverage.of(SimNode.REDEEMED) > 0, 9 * SECONDS))
        .isTrue();
    node(2).dropCache();
    node(2).start();
    node(2).mendDisk();

    restore(node(1), copy);
    assertUnsure(node(1));
  }

  @Test
  void anUnspentTokenDoesNotCoverAReplicaThatHasBeenSureSince() {
    script = new Script(5, 2, new TreeSum(false));
    script.await(script.clients.change(new ControlRequest.Replicate(1, script.spec.id(), 5)));
    script.runFor(20 * SECONDS);
    List.of(3, 4, 5).forEach(id -> node(id).kill());
    script.runFor(SECONDS);
    stop(node(1));
    node(2).kill();
    List.of(3, 4, 5).forEach(id -> node(id).start());
    assertServes();
    node(1).start();
    assertThat(script.world.timeline().runUntil(() -> script.cluster.isSound(node(1)), 9 * SECONDS))
        .isTrue();
    script.runFor(SECONDS / 50);
    Map<String, byte[]> copy = node(1).disk.copy();
    assertServes();

    List.of(3, 4, 5).forEach(id -> node(id).kill());
    restore(node(1), copy);
    node(2).start();
    assertUnsure(node(1));
  }

  @Test
  void ofTwoClonesThatStartTogetherOneIsVouchedFor() {
    Map<String, byte[]> copy = stopBesideDeadThird();
    var clone = new SimNode(9, script.cluster, script.world);
    clone.noteId(1);
    clone.isSpare = true;
    clone.disk.restore(copy);
    for (SimNode each : List.of(clone, node(1))) {
      each.whenItGivesUp = _ -> {};
      each.start();
    }
    script.runFor(2 * SECONDS);

    assertThat(script.world.coverage().of(SimNode.REDEEMED)).isOne();
    assertThat(script.world.coverage().of(SimNode.NOT_REDEEMED)).isOne();
  }

  @Test
  void aFolderThatWasDamagedAfterItsStopIsUnsure() {
    for (int i = 0; i < 100; i++) {
      script.await(
          script.space.write(new Note(noteCount++, script.world.dice().longs(1000).toArray())));
    }
    script.runFor(2 * SECONDS);
    Map<String, byte[]> files = stopBesideDeadThird();
    assertThat(files.keySet().removeIf(name -> name.startsWith("checkpoint-1-"))).isTrue();

    restore(node(1), files);
    assertUnsure(node(1));
  }

  /** Node 2 is then the keeper. Gives a copy of node 1's folder. */
  private Map<String, byte[]> stopBesideDeadThird() {
    node(3).kill();
    assertServes();
    stop(node(1));
    return node(1).disk.copy();
  }

  private void stop(SimNode node) {
    node.terminate();
    assertThat(script.world.timeline().runUntil(() -> !node.isRunning(), 4 * SECONDS)).isTrue();
  }

  private static void restore(SimNode node, Map<String, byte[]> files) {
    node.cutPower();
    node.disk.restore(files);
    node.start();
  }

  private void assertServes() {
    long began = script.world.timeline().nanos();
    script.await(script.space.write(new Note(noteCount++, new long[1])));
    assertThat(script.readAll(Note.class)).hasSize((int) noteCount);
    assertThat(script.world.timeline().nanos() - began).isLessThan(10 * SECONDS);
    script.runFor(SECONDS);
  }

  private void assertUnsure(SimNode node) {
    script.runFor(10 * SECONDS);
    assertThat(node.status().orElseThrow().replicas())
        .hasSize(3)
        .noneMatch(NodeStatus.Replica::sure);
  }

  private SimNode node(int id) {
    return script.cluster.node(id);
  }
}
