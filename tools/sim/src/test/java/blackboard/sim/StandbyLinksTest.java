package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.limits.HostTimings;
import blackboard.core.limits.Tuning;
import org.junit.jupiter.api.Test;

/** In a cluster that routes through relays, a new leader finds its links open. */
class StandbyLinksTest {
  private static final int NODES = 24;
  private static final int MOST_MESHED_NODES = 8;

  /** One election, one handshake of the client's, and a run that starts a little later. */
  private static final long FAILOVER_MILLIS = 300;

  @Test
  void aNewCoordinatorWaitsForNoHandshakes() {
    var tuning = new Tuning(1000, 30_000, 3_600_000, 5000, 3, MOST_MESHED_NODES);
    var script = new Script(3, NODES, NODES, new Pyramid(), tuning);
    script.world.network().slowDownHandshakes(100 * MILLIS);
    var writes = new SteadyWrites(script);
    script.finish();
    script.runFor(HostTimings.STANDBY_KNOCK_MILLIS * MILLIS);
    // The client opens its own connections with the first writes.
    long[] _ = writes.freshnessMillis(2 * SECONDS);
    long calmMillis = worstMillis(writes);

    script.leader(script.partition(0)).kill();

    assertThat(worstMillis(writes)).isLessThan(calmMillis + FAILOVER_MILLIS);
  }

  @Test
  void anyOtherNewLeaderWaitsForNoHandshakesEither() {
    var tuning = new Tuning(1000, 30_000, 3_600_000, 5000, 3, MOST_MESHED_NODES);
    var script = new Script(3, 64, 16, new Pyramid(), tuning);
    script.world.network().slowDownHandshakes(700 * MILLIS);
    var writes = new SteadyWrites(script);
    script.finish();
    script.runFor(HostTimings.STANDBY_KNOCK_MILLIS * MILLIS);
    long[] _ = writes.freshnessMillis(2 * SECONDS);
    long calmMillis = worstMillis(writes);

    for (int partition : new int[] {15, 12}) {
      script.leader(script.partition(partition)).kill();
      assertThat(worstMillis(writes)).isLessThan(calmMillis + FAILOVER_MILLIS);
      long[] _ = writes.freshnessMillis(2 * SECONDS);
    }
  }

  private static long worstMillis(SteadyWrites writes) {
    long[] millis = writes.freshnessMillis(SECONDS);
    return millis[millis.length - 1];
  }
}
