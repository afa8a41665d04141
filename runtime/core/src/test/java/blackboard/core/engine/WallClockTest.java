package blackboard.core.engine;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.engine.tuples.WallClock;
import blackboard.core.store.Store;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WallClockTest {
  private static final long START_MILLIS = 1_000_000;

  @ParameterizedTest
  @ValueSource(ints = {-5, 5})
  void driftHardlyMovesAnInstantThatHasPassedAndNeverForward(int millisPerSecond) {
    var clock = new WallClock();
    var store = new Store();
    long due = 0;
    for (long second = 0; second < 150; second++) {
      var _ = clock.set(START_MILLIS + second * (1000 + millisPerSecond), second * 1000, store);
      long now = clock.dueMillis(START_MILLIS + 4500);
      if (second > 5) assertThat(now).isBetween(due, 4600L);
      due = now;
    }
  }
}
