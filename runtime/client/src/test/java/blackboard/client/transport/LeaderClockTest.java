package blackboard.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.space.RequestId.Moment;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderClockTest {
  private static final long OWN_START = -5_000;
  private static final long LEADERS_START = 70_000;

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 99, 100, 8_000, 600_000})
  void aLeaderThatLosesOnePartInAHundredHasPassedWhatIsClaimed(long millis) {
    var clock = new LeaderClock(OWN_START);
    clock.set(new Moment(1, LEADERS_START), OWN_START);

    assertThat(slowLeaderAt(OWN_START + millis)).isGreaterThan(clock.passedAt(OWN_START + millis));
    assertThat(slowLeaderAt(clock.whenPassed(LEADERS_START + millis)))
        .isBetween(LEADERS_START + millis + 1, LEADERS_START + millis + 5);
  }

  private static long slowLeaderAt(long ownMillis) {
    return LEADERS_START + (ownMillis - OWN_START) * 99 / 100;
  }
}
