package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a calm cluster, one node's clock runs at another rate. */
class SkewedClocksTest {
  private final Script script = new Script(4, 8, new Walk(true, 4));

  @ParameterizedTest
  @ValueSource(doubles = {0.99, 1.01})
  void noLeadMovesForARateThatTheGuaranteesAllow(double rate) {
    skew(rate);
    script.runFor(20 * SECONDS);
    List<Long> before = terms();
    finishRunsForAMinute();
    assertThat(terms()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.7, 1.37, 3})
  void runsGoOnFinishingAtAnyRate(double rate) {
    skew(rate);
    finishRunsForAMinute();
  }

  private void skew(double rate) {
    SimNode node = script.leader(script.partition(0));
    node.kill();
    script.world.weather().startClocksAt(rate);
    node.start();
    script.rest();
  }

  private List<Long> terms() {
    return script.await(script.space.stats()).stream().map(it -> it.term()).toList();
  }

  private void finishRunsForAMinute() {
    for (int second = 0; second < 60; second++) {
      long began = script.world.timeline().nanos();
      script.await(script.space.write(new Walk.Walker(second, 0)));
      script.finish();
      assertThat(script.world.timeline().nanos() - began).isLessThan(2 * SECONDS);
      script.runFor(900 * MILLIS);
    }
  }
}
