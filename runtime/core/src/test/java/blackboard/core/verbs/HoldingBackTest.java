package blackboard.core.verbs;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HoldingBackTest {
  /** For how long writes wait behind 20,000 tasks, of which so many run in a millisecond. */
  private static long waitMillis(int tasksPerMilli) {
    var writes = new HoldingBack();
    writes.servedMuch(1000);
    long millis = 0;
    while (tasksPerMilli * millis < 20_000
        && writes.holds(20_000 - tasksPerMilli * millis, 1000 + millis)) {
      millis++;
    }
    return millis;
  }

  @Test
  void writesWaitForTheEndOfABacklogThatDrainsSoon() {
    assertThat(waitMillis(100)).isEqualTo(200);
  }

  @Test
  void theyWaitOnlyBrieflyForOneThatDoesNot() {
    assertThat(waitMillis(39)).isEqualTo(50);
    assertThat(waitMillis(0)).isEqualTo(50);
    assertThat(waitMillis(-10)).isEqualTo(50);
  }
}
