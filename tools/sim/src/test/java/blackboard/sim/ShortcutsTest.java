package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.limits.HostTimings;
import blackboard.core.limits.Tuning;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * In a cluster that routes through relays, nodes that post to each other in every run need none.
 */
class ShortcutsTest {
  private static final Tuning RELAYING = new Tuning(1000, 30_000, 3_600_000, 5000, 3, 8);
  private static final int PARTITIONS = 12;
  private static final long RELAY_MILLIS = 60;

  @Test
  void runsDoNotWaitForRelaysThatLimp() {
    var script = new Script(3, 36, PARTITIONS, new Walk(true, 4), RELAYING);
    script.world.network().slowDownHandshakes(300 * MILLIS);
    long _ = slowestRunMillis(script, 100, 30);
    long calmMillis = slowestRunMillis(script, 100, 10);

    // Each group keeps its leader and one follower, so that its commits are as quick as before.
    Set<Integer> spared = new HashSet<>();
    script
        .cluster
        .map()
        .orElseThrow()
        .forEachGroup((group, at) -> {
          int leader = script.leader(group).id();
          spared.add(leader);
          at.replicas().stream().filter(it -> it != leader).limit(1).forEach(spared::add);
        });
    for (SimNode node : script.cluster.nodes()) {
      if (!spared.contains(node.id())) {
        node.stealTime(70);
        Runnable _ =
            script.world.network().delay(SimNode.addressOf(node.id()), RELAY_MILLIS * MILLIS);
      }
    }
    script.runFor(3 * SECONDS);

    assertThat(slowestRunMillis(script, 100, 10)).isLessThan(calmMillis + RELAY_MILLIS / 2);
  }

  @Test
  void aCutBetweenTwoLeadersHoldsRunsUpOnlyUntilItIsNoticed() {
    var script = new Script(3, 36, PARTITIONS, new Walk(true, 4), RELAYING);
    long _ = slowestRunMillis(script, 100, 30);
    long calmMillis = slowestRunMillis(script, 100, 10);

    List<String> leaders =
        IntStream.range(0, PARTITIONS)
            .mapToObj(it -> SimNode.addressOf(script.leader(script.partition(it)).id()))
            .toList();
    Runnable _ = script.world.network().cut(leaders.subList(0, 1), leaders.subList(1, 5));
    Runnable _ = script.world.network().cut(leaders.subList(1, 5), leaders.subList(0, 1));

    assertThat(slowestRunMillis(script, 100, 10)).isLessThan(2000);
    assertThat(slowestRunMillis(script, 100, 10)).isLessThan(calmMillis + 100);
  }

  @Test
  void whereAllTalkToAllFewLinksOpen() {
    int nodes = 64;
    var script = new Script(3, nodes, nodes, new Walk(true, 1), RELAYING);
    long _ = slowestRunMillis(script, 8000, 1);
    script.runFor(HostTimings.STANDBY_KNOCK_MILLIS * MILLIS);
    long before = script.world.network().dialCount();

    long _ = slowestRunMillis(script, 8000, 10);

    // Each node posts to 49 that are in neither its row nor its column.
    assertThat(script.world.network().dialCount() - before).isLessThan(5L * nodes);
  }

  private static long slowestRunMillis(Script script, int walkers, int runs) {
    long slowest = 0;
    for (int run = 0; run < runs; run++) {
      long began = script.world.timeline().nanos();
      script.await(
          script.space.write(
              LongStream.range(0, walkers).mapToObj(key -> new Walk.Walker(key, 0)).toList()));
      script.finish();
      slowest = Math.max(slowest, script.world.timeline().nanos() - began);
      script.runFor(300 * MILLIS);
    }
    return slowest / MILLIS;
  }
}
