package blackboard.core.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FirstLeadsTest {
  private static final long MILLIS = 1_000_000;

  private final FirstLeads leads = new FirstLeads();

  private long beatsHeldBack(long busyMillis) {
    return LongStream.rangeClosed(1, 100)
        .filter(beat -> !leads.beat(true, beat * busyMillis * MILLIS))
        .count();
  }

  @Test
  void busyFirstLeadsHoldTheRestBackForTenBeatsHoweverLongTheNodeFollowed() {
    for (int beat = 0; beat < 100; beat++) {
      assertThat(leads.beat(false, 0)).isTrue();
    }
    assertThat(beatsHeldBack(800)).isEqualTo(10);
  }

  @Test
  void aQuietSpaceHoldsNothingBack() {
    assertThat(beatsHeldBack(5)).isZero();
  }
}
