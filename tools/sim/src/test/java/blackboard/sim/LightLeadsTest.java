package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.limits.Tuning;
import org.junit.jupiter.api.Test;

/** In a large cluster, leads with little work move only for a great loss of time. */
class LightLeadsTest {
  @Test
  void theyStayAtANodeThatLosesAQuarterOfItsTime() {
    var script =
        new Script(3, 12, 12, new Pyramid(), new Tuning(1000, 30_000, 3_600_000, 5000, 3, 8));
    var writes = new SteadyWrites(script);
    long[] _ = writes.freshnessMillis(15 * SECONDS);
    SimNode victim = script.leader(script.partition(1));

    victim.stealTime(25);
    long[] _ = writes.freshnessMillis(5 * SECONDS);
    assertThat(script.leader(script.partition(1))).isSameAs(victim);

    victim.stealTime(70);
    long[] _ = writes.freshnessMillis(5 * SECONDS);
    assertThat(script.leader(script.partition(1))).isNotSameAs(victim);
  }
}
