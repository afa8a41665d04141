package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class TrailingTest {
  private static final long TICK_NANOS = 100_000_000;

  private final Trailing trailing = new Trailing();
  private long ticks;

  /** The other service has a new run at each tick. */
  private Duration tick(long runsBehind) {
    ticks++;
    trailing.note(ticks - runsBehind, ticks, ticks * TICK_NANOS);
    return trailing.lag();
  }

  @Test
  void oneThatIsAlwaysALittleBehindNeverLags() {
    for (int i = 0; i < 500; i++) assertThat(tick(10)).isLessThan(Twins.LAG);
  }

  @Test
  void oneThatIsAlwaysFarBehindLagsWithoutABreakUntilItIsLevel() {
    for (int i = 0; i < 40; i++) tick(50);
    for (int i = 0; i < 500; i++) assertThat(tick(50)).isGreaterThan(Twins.LAG);
    assertThat(tick(0)).isZero();
  }

  @Test
  void itDoesNotLagBehindOneThatIsDownOrStandsStillWithIt() {
    for (int i = 0; i < 100; i++) tick(50);
    trailing.note(50, Long.MIN_VALUE, 101 * TICK_NANOS);
    assertThat(trailing.lag()).isZero();
    trailing.note(50, 50, 999 * TICK_NANOS);
    assertThat(trailing.lag()).isZero();
  }
}
