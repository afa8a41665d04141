package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.control.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replica whose disk has hung answers, and is only a few entries behind, but is not current. */
class CurrentTest {
  private final Script script = new Script(3, 1, new TreeSum(false));
  private final SimNode leader = script.leader(script.partition(0));
  private final SimNode follower = script.cluster.node(leader.id() % 3 + 1);

  @Test
  void itsLeaderSaysSoWithinTwoSecondsAndNoGroupCountsOnItsNode() {
    hangAndWrite(follower);

    NodeStatus.Replica led = leader.status().orElseThrow().replicas().getLast();
    assertThat(led.current()).hasSize(2).doesNotContain(follower.id());
    assertThat(script.health().healthy()).isFalse();
    assertThat(script.health().groups()).noneMatch(group -> group.survives(List.of(leader.id())));

    follower.mendDisk();
    script.runFor(SECONDS);
    assertThat(script.health().healthy()).isTrue();
  }

  @Test
  void aLeaderIsJudgedLikeAnyOther() {
    hangAndWrite(leader);

    assertThat(script.health().groups()).noneMatch(group -> group.survives(List.of(follower.id())));
  }

  private void hangAndWrite(SimNode node) {
    node.hangDisk();
    script.await(script.space.write(script.onePerPartition()));
    script.runFor(2 * SECONDS + SECONDS / 10);
  }
}
