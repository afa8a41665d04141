package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.host.Outcome.Answered;
import blackboard.wire.Group;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a group's leader does for a repair while other learners make no progress. */
class RepairAmongMovesTest {
  private final HostCluster cluster = new HostCluster(1, 6, _ -> {});
  private long lastNumber;

  @Test
  void aDeadVoterGoesOnceItIsReplacedThoughAnotherLearnerLags() {
    Group group = cluster.found(List.of(1, 2, 3));
    write(group);
    assertThat(cluster.await(() -> cluster.isWhole(group), 1000)).isTrue();
    cluster.node(5).kill();
    cluster.node(3).kill();
    cluster.move(group, List.of(1, 4, 5));
    cluster.world.timeline().runFor(3 * SECONDS);

    cluster.node(2).kill();
    assertThat(cluster.call(1, group, ++lastNumber, 3000)).isInstanceOf(Answered.class);
  }

  @Test
  void aMissingCopyIsSentAheadOfThreeThatOnlyMove() {
    List<Group> moving = Stream.generate(() -> cluster.found(List.of(1, 2, 3))).limit(3).toList();
    Group damaged = cluster.found(List.of(1, 2, 6));
    // So many that the logs are trimmed, and newcomers need images.
    for (int round = 0; round < 1000; round++) {
      moving.forEach(group -> write(group));
      write(damaged);
    }
    cluster.node(5).backgroundDelayNanos = 20 * SECONDS;
    moving.forEach(group -> cluster.move(group, List.of(1, 2, 5)));
    cluster.node(6).kill();
    cluster.world.timeline().runFor(SECONDS);

    cluster.move(damaged, List.of(1, 2, 4));
    assertThat(cluster.await(() -> cluster.isWhole(damaged), 3000)).isTrue();
    assertThat(moving).noneMatch(cluster::isWhole);
  }

  private void write(Group group) {
    assertThat(cluster.call(1, group, ++lastNumber, 3000)).isInstanceOf(Answered.class);
  }
}
