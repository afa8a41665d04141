package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.sim.TreeSum.Note;
import blackboard.wire.Group;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The operator's command repeats its order every second, for as long as a group waits. */
class RemovalBesideUnsureTest {
  private static final int NOTES = 100;

  @Test
  void aSurvivorThatNeedsSecondsToCatchUpIsNotMadeToStartAgain() {
    Script script = new Script(3, 1, new TreeSum(false));
    SimNode unsure = script.cluster.node(3);
    unsure.cutPower();
    long[] filling = new long[10_000];
    Arrays.fill(filling, Long.MIN_VALUE);
    for (int key = 0; key < NOTES; key++) {
      script.await(script.space.write(new Note(key, filling)));
    }
    script.runFor(5 * SECONDS);

    SimNode lost = script.cluster.node(2);
    lost.destroy();
    unsure.start();
    script.world.network().delay(unsure.address(), SECONDS / 10);
    unsure.slowDownDisk(10);
    script.operator.remove(lost);
    script.runFor(40 * SECONDS);

    assertThat(script.health().available()).as(script.cluster::describe).isTrue();
    assertThat(script.readAll(Note.class)).hasSize(NOTES);
  }

  /** A simulated node's --join names every machine that the cluster has had. */
  @Test
  void aLoneSurvivorDoesNotWaitForANodeThatHasLeftTheCluster() {
    Script script = new Script(6, 12, new TreeSum(false));
    SimNode passing = script.cluster.add();
    script.rest();
    script.operator.drain(passing);
    script.rest();
    script.runFor(10 * SECONDS);
    assertThat(passing.hasLeft()).isTrue();
    script.await(script.space.write(script.onePerPartition()));

    List<Integer> control = script.placement(Group.CONTROL).replicas();
    List<SimNode> holders =
        IntStream.range(0, 12)
            .mapToObj(number -> script.placement(script.partition(number)).replicas())
            .filter(nodes -> nodes.stream().filter(control::contains).count() < 2)
            .findFirst()
            .orElseThrow()
            .stream()
            .map(script.cluster::node)
            .toList();
    SimNode survivor = holders.getFirst();
    List<SimNode> lost = holders.subList(1, 3);
    lost.forEach(SimNode::destroy);
    lost.forEach(script.operator::remove);
    assertThat(script.world.timeline().runUntil(() -> votesAlone(survivor), 60 * SECONDS)).isTrue();
    Runnable mend = script.isolate(survivor);
    script.runFor(SECONDS);
    survivor.cutPower();
    mend.run();
    survivor.start();
    script.runFor(60 * SECONDS);

    assertThat(script.health().available()).as(script.cluster::describe).isTrue();
    assertThat(script.readAll(Note.class)).hasSize(12);
  }

  private static boolean votesAlone(SimNode node) {
    return node.status().stream()
        .flatMap(status -> status.replicas().stream())
        .anyMatch(replica -> replica.voters().equals(List.of(node.id())));
  }
}
