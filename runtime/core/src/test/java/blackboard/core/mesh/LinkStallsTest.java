package blackboard.core.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LinkStallsTest {
  private final LinkStalls pauses = new LinkStalls();

  @Test
  void aFrameThatCrossesASlowBeatIsNotHeldUp() {
    pauses.note(true, false, 1000, 1);
    pauses.note(false, true, 1000, 1);

    assertThat(pauses.count()).isZero();
  }

  @Test
  void aPauseCountsOnceAndOnlyBeyondTheRoundTrip() {
    for (int receipt = 0; receipt < 20; receipt++) {
      pauses.note(true, false, 50, 300);
      assertThat(pauses.count()).isEqualTo(50 * receipt < 300 + LinkStalls.LEAST_MILLIS ? 0 : 1);
    }
  }
}
