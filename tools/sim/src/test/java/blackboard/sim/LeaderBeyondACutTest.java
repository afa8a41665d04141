package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.host.Outcome.Answered;
import blackboard.sim.HostCluster.Member;
import blackboard.wire.Group;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 3 reaches only node 6, and follows node 1 by that detour. Then node 1 leaves the group. */
class LeaderBeyondACutTest {
  private final HostCluster cluster = new HostCluster(1, 6, _ -> {});
  private final Timeline timeline = cluster.world.timeline();

  /** It is on node 3, and posts to the next. */
  private final Group sender = cluster.found(List.of(3));

  private final Group group = cluster.found(List.of(1, 2, 3));

  /** The next leader seeks a detour only if one of its chores falls within the move. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void aLeaderThatMovesAwaySaysSoAtOnce(int laterMillis) {
    // A node audits one replica a second, so these would delay the question.
    Stream.generate(() -> List.of(3)).limit(30).forEach(cluster::found);
    followByADetour();

    timeline.runFor(laterMillis * MILLIS);
    cluster.move(group, List.of(2, 3, 4, 5));
    assertThat(cluster.await(() -> cluster.node(1).status(group).isEmpty(), 2000)).isTrue();

    assertPostsArriveAfter(1);
  }

  @Test
  void aLeaderThatRestartsWithoutItsReplicaSaysSoWhenAsked() {
    followByADetour();

    Member former = cluster.node(1);
    former.kill();
    cluster.map.get(group).holders.remove(former.id);
    former.start();

    assertPostsArriveAfter(4);
  }

  /** A leader seeks a detour during a move, which here has to wait for a newcomer. */
  private void followByADetour() {
    cluster.bridges = List.of(6);
    timeline.runFor(SECONDS);
    List<String> far = Stream.of(1, 2, 4, 5).map(id -> cluster.node(id).address()).toList();
    List<String> near = List.of(cluster.node(3).address());
    cluster.world.network().cut(near, far);
    cluster.world.network().cut(far, near);
    cluster.node(5).process.pause();
    cluster.move(group, List.of(1, 2, 3, 4, 5));
    timeline.runFor(3 * SECONDS);
    cluster.node(5).process.resume();
    assertThat(cluster.await(() -> cluster.isWhole(group), 5000)).isTrue();
    timeline.runFor(2 * SECONDS);
    assertThat(cluster.node(3).status(group).orElseThrow().leader()).isEqualTo(1);
  }

  private void assertPostsArriveAfter(int seconds) {
    timeline.runFor(seconds * SECONDS);
    assertThat(cluster.call(3, sender, 7, 1000)).isInstanceOf(Answered.class);
    assertThat(cluster.await(() -> cluster.posted(sender).contains(7L), 1000)).isTrue();
    assertThat(cluster.node(3).status(group).orElseThrow().leader()).isNotEqualTo(1);
  }
}
