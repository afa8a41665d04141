package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.sim.TreeSum.Note;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.Placement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node whose disk hangs is unfit, and costs what a dead one does. */
class HungDiskTest {
  @Test
  void aLeaderThatIsAlsoCutOffFromAFollowerIsReplaced() {
    Script script = new Script(3, 3, new TreeSum(false));
    SimNode hung = script.leader(script.partition(0));
    List<String> one = List.of(hung.address());
    List<String> other = List.of(script.cluster.node(hung.id() % 3 + 1).address());
    script.world.network().cut(one, other);
    script.world.network().cut(other, one);
    script.runFor(3 * SECONDS);
    assertThat(script.leader(script.partition(0))).isSameAs(hung);

    hung.hangDisk();
    long endNanos = script.world.timeline().nanos() + 3 * SECONDS;
    writeWithin(script, 3);
    // It may hand its lead over as a slow node, before it withdraws.
    script
        .world
        .timeline()
        .runUntil(hung::isUnfit, Math.max(0, endNanos - script.world.timeline().nanos()));
    assertThat(script.health().problems().getFirst())
        .startsWith("node " + hung.id() + ": it is unfit")
        .contains("its disk has finished no write");
  }

  @Test
  void anIdleOneIsRebuiltElsewhereAndSoIsADeadNodeBesideIt() {
    Script script = new Script(5, 24, new TreeSum(false));
    script.await(script.space.write(script.onePerPartition()));
    script.runFor(SECONDS);
    script.cluster.node(5).hangDisk();
    script.runFor(8 * SECONDS);
    assertThat(script.cluster.node(5).isUnfit()).isTrue();
    script.cluster.node(4).kill();
    List<Placement> before = partitions(script);
    script.runFor(60 * SECONDS);

    for (int i = 0; i < before.size(); i++) {
      if (!(before.get(i).holds(4) && before.get(i).holds(5))) {
        assertThat(partitions(script).get(i).holders()).containsExactlyInAnyOrder(1, 2, 3);
      }
    }
    script.cluster.node(5).mendDisk();
    script.runFor(30 * SECONDS);
    assertThat(script.readAll(Note.class)).hasSize(24);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSoundNodeIsReplacedBesideIt(boolean joinsFirst) {
    Script script = new Script(3, 12, new TreeSum(false));
    script.cluster.node(1).hangDisk();
    script.await(script.space.write(script.onePerPartition()));
    script.runFor(22 * SECONDS);
    if (joinsFirst) {
      script.cluster.add();
      script.runFor(3 * SECONDS);
    }
    script.cluster.markDrained(2);
    script.await(script.clients.change(new ControlRequest.Drain(1, List.of(2), true)));
    if (!joinsFirst) {
      script.runFor(SECONDS);
      script.cluster.add();
    }
    script.runFor(45 * SECONDS);
    assertThat(script.cluster.node(2).hasLeft()).as(script.cluster::describe).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whenEveryDiskStallsAtOnceNoNodeWithdraws(boolean idle) {
    Script script = new Script(5, 4, new TreeSum(false));
    script.cluster.nodes().forEach(SimNode::hangDisk);
    if (!idle) {
      var _ = script.space.write(script.onePerPartition());
    }
    for (int i = 0; i < 200; i++) {
      script.runFor(100 * MILLIS);
      assertThat(script.cluster.nodes()).noneMatch(SimNode::isUnfit);
    }
    assertThat(script.health().problems()).anyMatch(it -> it.contains("finished no write"));
    script.cluster.nodes().forEach(SimNode::mendDisk);
    writeWithin(script, 1);
  }

  @Test
  void aPausedNodeDoesNotBlameItsDisk() {
    Script script = new Script(3, 3, new TreeSum(false));
    SimNode node = script.cluster.node(2);
    node.hangDisk();
    writeWithin(script, 1);
    node.process().pause();
    script.runFor(10 * SECONDS);
    node.process().resume();
    for (int i = 0; i < 100; i++) {
      script.runFor(10 * MILLIS);
      assertThat(node.isUnfit()).isFalse();
    }
  }

  @Test
  void eachRelapseKeepsItAwayLongerUnlessAGroupNeedsIt() {
    Script script = new Script(3, 3, new TreeSum(false));
    SimNode node = script.cluster.node(2);
    long lastNanos = 0;
    for (int relapse = 0; relapse < 4; relapse++) {
      hangUntilUnfit(script, node);
      long began = script.world.timeline().nanos();
      script.world.timeline().runUntil(() -> !node.isUnfit(), 30 * SECONDS);
      long awayNanos = script.world.timeline().nanos() - began;
      assertThat(awayNanos).isBetween(lastNanos * 3 / 2, 11 * SECONDS);
      lastNanos = awayNanos;
      script.rest();
    }

    hangUntilUnfit(script, node);
    script.cluster.node(1).kill();
    writeWithin(script, 3);
  }

  private static void hangUntilUnfit(Script script, SimNode node) {
    node.hangDisk();
    writeWithin(script, 1);
    script.cluster.await(
        "a verdict", 3 * SECONDS, () -> Optional.of("none").filter(_ -> !node.isUnfit()));
    node.mendDisk();
  }

  private static void writeWithin(Script script, int seconds) {
    script.await(script.space.within(Duration.ofSeconds(seconds)).write(script.onePerPartition()));
  }

  private static List<Placement> partitions(Script script) {
    return script.cluster.map().orElseThrow().spaces().getFirst().partitions();
  }
}
