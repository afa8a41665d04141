package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.limits.HostTimings;
import blackboard.core.limits.Tuning;
import org.junit.jupiter.api.Test;

/** A large cluster whose nodes are all late must not add handshakes to its load. */
class OverloadedMeshTest {
  private static final int NODES = 100;
  private static final int MOST_MESHED_NODES = 8;

  /** As many as a node has links. With unchecked detours it makes 51. */
  private static final int MOST_DIALS_PER_NODE = 18;

  @Test
  void falseAlarmsOpenFewLinks() {
    var tuning = new Tuning(1000, 30_000, 3_600_000, 5000, 3, MOST_MESHED_NODES);
    var script = new Script(3, NODES, NODES, new Pyramid(), tuning);
    var writes = new SteadyWrites(script);
    script.finish();
    script.runFor(HostTimings.STANDBY_KNOCK_MILLIS * MILLIS);
    long[] _ = writes.freshnessMillis(2 * SECONDS);
    long before = script.world.network().dialCount();

    script.world.network().slowDownHandshakes(300 * MILLIS);
    for (int turn = 0; turn < 100; turn++) {
      for (SimNode node : script.cluster.nodes()) {
        if (script.world.dice().chance(0.03)) {
          node.process().standStill(script.world.dice().nextLong(3 * SECONDS));
        }
      }
      script.runFor(200 * MILLIS);
    }
    assertThat(script.world.network().dialCount() - before).isLessThan(NODES * MOST_DIALS_PER_NODE);
    script.finish();
  }
}
