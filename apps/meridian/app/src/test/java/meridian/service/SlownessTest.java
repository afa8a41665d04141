package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SlownessTest {
  private static final long MILLI = 1_000_000;

  private final Slowness slowness = new Slowness();

  @Test
  void aStallShowsBeforeAnyAnswerComes() {
    slowness.noteOpen(1, 0);

    assertThat(slowness.nanosAt(80 * MILLI)).isGreaterThanOrEqualTo(80 * MILLI);
  }

  @Test
  void aSlowAnswerOutlastsQuickOnesAndThenFades() {
    slowness.noteAnswer(0, 80 * MILLI);
    slowness.noteAnswer(100 * MILLI, 101 * MILLI);

    assertThat(slowness.nanosAt(200 * MILLI)).isGreaterThan(60 * MILLI);
    assertThat(slowness.nanosAt(6000 * MILLI)).isLessThan(MILLI);
  }
}
