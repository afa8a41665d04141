package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.AsyncSpace;
import blackboard.client.context.ClientSettings;
import blackboard.core.limits.Tuning;
import blackboard.wire.control.ClusterMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many nodes of a cluster that routes through relays fall silent at once, as on one machine. */
class LostMachineTest {
  private static final int NODES = Tuning.DEFAULT.mostMeshedNodes() + 20;
  private static final int LOST = NODES / 30;

  /** To notice the silence, elect, and go round a relay whose beats are overdue. */
  private static final long FAILOVER_NANOS = 600 * MILLIS;

  /** These seeds draw quick links. On slow ones a run takes half of the second with no fault. */
  @ParameterizedTest
  @ValueSource(longs = {3, 10, 11})
  void noRunWaitsUntilALinkThatBeatsRarelyIsGivenUp(long seed) {
    Script script = new Script(seed, NODES, NODES, new Walk(true, 4), Tuning.DEFAULT);
    AsyncSpace space = asRealClientHasIt(script);
    for (int round = 0; round < 2; round++) {
      long calmNanos = slowestRunNanos(script, space, 4 * SECONDS);
      List<SimNode> lost = sharingNoGroup(script, round);
      lost.forEach(SimNode::cutPower);
      assertThat(slowestRunNanos(script, space, 6 * SECONDS))
          .isLessThan(SECONDS)
          .isLessThan(calmNanos + FAILOVER_NANOS);
      lost.forEach(SimNode::start);
      script.rest();
    }
  }

  /** The failover is over, but the map still has the node, and few have had a link to it. */
  @Test
  void noRunWaitsUntilADialToADeadNodeIsOverdue() {
    Tuning usual = Tuning.DEFAULT;
    var relaying =
        new Tuning(
            usual.beatMillis(),
            usual.rebuildAfterMillis(),
            usual.forgetAfterMillis(),
            usual.loadWindowMillis(),
            usual.movesPerNode(),
            8);
    Script script = new Script(3, 36, 36, new Walk(true, 1), relaying);
    script.leader(script.partition(20)).cutPower();
    script.await(script.space.write(LongStream.range(0, 500).mapToObj(Walk.Arrived::new).toList()));
    script.finish();

    long began = script.world.timeline().nanos();
    script.await(
        script.space.write(
            LongStream.range(0, 1000).mapToObj(key -> new Walk.Walker(key, 0)).toList()));
    script.finish();
    assertThat(script.world.timeline().nanos() - began).isLessThan(350 * MILLIS);
  }

  /**
   * Here all have links to all, most of which beat once a second, so it is the new leaders who must
   * spread the news.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 3, 10})
  void inAWideMeshNoRunOverKnownChannelsWaitsForALooseBeat(long seed) {
    Script script = new Script(seed, 60, 60, new Walk(true, 4), Tuning.DEFAULT);
    List<Walk.Walker> walkers =
        LongStream.range(0, 60).mapToObj(key -> new Walk.Walker(key, 0)).toList();
    for (int partition : List.of(7, 0)) {
      for (int run = 0; run < 10; run++) {
        script.await(script.space.write(walkers));
        script.finish();
      }
      script.runFor(3 * SECONDS);
      SimNode lost = script.leader(script.partition(partition));
      lost.cutPower();
      long began = script.world.timeline().nanos();
      script.await(script.space.write(walkers));
      script.finish();
      assertThat(script.world.timeline().nanos() - began).isLessThan(SECONDS);
      lost.start();
      script.rest();
      script.runFor(8 * SECONDS);
    }
  }

  /** The script's own client may be twice as slow to doubt a node, and a run can meet two. */
  private static AsyncSpace asRealClientHasIt(Script script) {
    var clients =
        new SimClients(
            "real",
            script.world,
            script.cluster,
            script.cluster::load,
            ClientSettings.DEFAULT::silenceMillis);
    return script.await(clients.operator().space("test"));
  }

  /** The first is partition 0's leader in the first round. */
  private static List<SimNode> sharingNoGroup(Script script, int round) {
    ClusterMap map = script.cluster.map().orElseThrow();
    List<SimNode> lost = new ArrayList<>();
    Set<Integer> spared = new HashSet<>();
    int first = script.leader(script.partition(round)).id();
    for (int i = 0; lost.size() < LOST; i++) {
      int node = (first - 1 + i * 37) % NODES + 1;
      if (spared.add(node)) {
        lost.add(script.cluster.node(node));
        map.forEachGroup((_, at) -> spared.addAll(at.holds(node) ? at.replicas() : List.of()));
      }
    }
    return lost;
  }

  /** Each run uses channels that were never used before. */
  private static long slowestRunNanos(Script script, AsyncSpace space, long forNanos) {
    Timeline timeline = script.world.timeline();
    long slowest = 0;
    for (long end = timeline.nanos() + forNanos; timeline.nanos() < end; ) {
      long began = timeline.nanos();
      script.await(
          space.write(
              LongStream.range(began, began + NODES / 2)
                  .mapToObj(key -> new Walk.Walker(key, 0))
                  .toList()));
      assertThat(script.await(space.await(Duration.ofSeconds(50))).finished()).isTrue();
      slowest = Math.max(slowest, timeline.nanos() - began);
      script.runFor(100 * MILLIS);
    }
    return slowest;
  }
}
