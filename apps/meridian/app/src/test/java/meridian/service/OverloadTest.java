package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OverloadTest {
  private static final Duration LAG = Service.Options.USUAL_MAX_LAG;

  private long nanos;
  private final Crowding crowding = new Crowding(() -> nanos);
  private final Backlog backlog = new Backlog(() -> nanos, LAG);

  /** Offers a round of requests, and counts those served. A refusal takes no time. */
  private int round(int requests, long nanosEach) {
    List<Runnable> afterRound = new ArrayList<>();
    int served = 0;
    for (int i = 0; i < requests; i++) {
      if (!crowding.isTooMany(afterRound::add)) {
        served++;
        nanos += nanosEach;
      }
    }
    afterRound.forEach(Runnable::run);
    return served;
  }

  @Test
  void aLastingCrowdIsCutToWhatFitsInARoundAndServiceResumesAfterIt() {
    long each = Crowding.LONG_ROUND_NANOS / 1000;
    assertThat(round(5000, each)).isEqualTo(5000);
    assertThat(round(5000, each)).isEqualTo(1001);
    assertThat(round(5000, each)).isEqualTo(1001);
    assertThat(round(900, each)).isEqualTo(900);
    assertThat(round(5000, each)).isEqualTo(5000);
  }

  @Test
  void aFewClientsAreNeverRefusedByASlowMachine() {
    for (int i = 0; i < 3; i++) {
      assertThat(round(Crowding.ALWAYS_SERVED, Crowding.LONG_ROUND_NANOS))
          .isEqualTo(Crowding.ALWAYS_SERVED);
    }
  }

  @Test
  void trafficIsRefusedOnlyWhileMuchOfItIsLongOverdue() {
    backlog.add(1, 0).shownIn(1);
    nanos += 10 * LAG.toNanos();
    backlog.add((int) Backlog.MOST_ROWS + 1, 0).shownIn(2);
    assertThat(backlog.add(1, 0)).as("much, and some of it old").isNull();
    backlog.add(1, 1).shownIn(0);
    nanos += 2 * LAG.toNanos();
    assertThat(backlog.add(1, 1)).as("the burst has grown old").isNull();
    assertThat(backlog.add(1, 2)).as("all is shown").isNotNull();
  }
}
