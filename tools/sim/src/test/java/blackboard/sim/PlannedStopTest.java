package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.control.NodeStatus;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A node that is asked to stop hands over its leads first. */
class PlannedStopTest {
  private final Script script = new Script(4, 8, new Walk(true, 4));

  @Test
  void aRollingRestartUnderLoadNeedsNoElection() {
    long key = 0;
    for (SimNode node : List.copyOf(script.cluster.nodes())) {
      script.runFor(15 * SECONDS);
      assertThat(node.status().orElseThrow().replicas()).anyMatch(it -> it.leader() == node.id());
      long before = electionsBeside(node);
      var walkers = LongStream.range(key, key += 50).mapToObj(it -> new Walk.Walker(it, 0));
      var written = script.space.write(walkers.toList());

      node.terminate();
      assertThat(script.world.timeline().runUntil(() -> !node.isRunning(), SECONDS)).isTrue();
      script.await(written);
      script.finish();

      assertThat(electionsBeside(node)).isEqualTo(before);
      node.start();
      script.rest();
    }
  }

  @Test
  void aRestartedNodeIsColdUntilItHasItsLeadsBack() {
    script.runFor(15 * SECONDS);
    SimNode node = script.leader(script.partition(0));
    List<Integer> partner = List.of(script.placement(script.partition(0)).replicas().getLast());
    node.terminate();
    script.runFor(SECONDS);
    node.start();
    script.rest();
    assertThat(script.health().coldPartnersOf(partner)).containsExactly(node.id());
    assertThat(script.health().coldPartnersOf(List.of(node.id()))).isEmpty();

    script.runFor(10 * SECONDS);
    assertThat(script.health().coldPartnersOf(partner)).isEmpty();
  }

  @Test
  void nodesThatAllStopTogetherDoNotWaitForEachOther() {
    script.runFor(15 * SECONDS);
    script.cluster.nodes().forEach(SimNode::terminate);
    script.runFor(SECONDS);

    assertThat(script.cluster.nodes()).noneMatch(SimNode::isRunning);
  }

  @Test
  void aNodeWhoseFollowersHangStopsAllTheSame() {
    SimNode leader = script.leader(script.partition(0));
    var _ = script.isolate(leader);
    leader.terminate();
    script.runFor(3200 * MILLIS);

    assertThat(leader.isRunning()).isFalse();
  }

  private long electionsBeside(SimNode stopping) {
    return script.cluster.nodes().stream()
        .filter(node -> !node.equals(stopping))
        .flatMap(node -> node.status().stream())
        .map(NodeStatus::fitness)
        .mapToLong(NodeStatus.Fitness::elections)
        .sum();
  }
}
