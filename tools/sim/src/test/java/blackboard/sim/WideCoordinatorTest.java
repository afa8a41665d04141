package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The coordinator of many partitions is dear to move, since all runs wait while it asks them. */
class WideCoordinatorTest {
  private final Script script = new Script(3, 120, new Pyramid());

  @Test
  void itMovesOnlyForAGreatAndLastingLossOfTime() {
    script.runFor(8 * SECONDS);
    SimNode victim = script.leader(script.partition(0));

    victim.stealTime(70);
    script.runFor(1200 * MILLIS);
    victim.stealTime(30);
    script.runFor(5 * SECONDS);
    assertThat(script.health().slowNodes()).containsExactly(victim.id());
    assertThat(script.leader(script.partition(0))).isSameAs(victim);

    victim.stealTime(70);
    script.runFor(3 * SECONDS);
    assertThat(script.leader(script.partition(0))).isNotSameAs(victim);
  }

  @Test
  void itLeavesARobbedNodeWhoseDiskIsSlowToo() {
    var writes = new SteadyWrites(script);
    long[] _ = writes.freshnessMillis(2 * SECONDS);
    SimNode victim = script.leader(script.partition(0));

    victim.stealTime(30);
    victim.slowDownDisk(100);
    long[] _ = writes.freshnessMillis(4 * SECONDS);
    assertThat(script.leader(script.partition(0))).isNotSameAs(victim);
  }
}
