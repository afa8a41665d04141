package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a calm cluster, one node's clock runs at another rate. */
class SkewedClocksTest {
  record Delay(long id) {}

  private static final Program DELAYS =
      rules ->
          rules
              .rule("delay", rules.bag(Delay.class, rules.hashed(Long.class), Delay::id))
              .after(Duration.ofSeconds(10))
              .fire((_, _) -> {});

  private Script script;

  @ParameterizedTest
  @ValueSource(doubles = {0.99, 1.01})
  void noLeadMovesForARateThatTheGuaranteesAllow(double rate) {
    start(new Walk(true, 4));
    skew(rate);
    script.runFor(20 * SECONDS);
    List<Long> before = terms();
    finishRunsForAMinute();
    assertThat(terms()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.7, 1.37, 3})
  void runsGoOnFinishingAtAnyRate(double rate) {
    start(new Walk(true, 4));
    skew(rate);
    finishRunsForAMinute();
  }

  /** Storms judge timers only while clocks agree. */
  @ParameterizedTest
  @ValueSource(doubles = {0.99, 1.01})
  void timersAreOnTimeAtARateThatTheGuaranteesAllow(double rate) {
    start(DELAYS);
    skew(rate);
    script.runFor(20 * SECONDS);
    script.await(script.space.write(LongStream.range(0, 100).mapToObj(Delay::new).toList()));
    script.runFor(9500 * MILLIS);
    assertThat(script.readAll(Delay.class)).hasSize(100);
    script.runFor(SECONDS);
    assertThat(script.readAll(Delay.class)).isEmpty();
  }

  private void start(Program program) {
    script = new Script(4, 8, program);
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
