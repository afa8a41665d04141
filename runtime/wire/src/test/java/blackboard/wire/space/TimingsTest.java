package blackboard.wire.space;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class TimingsTest {
  /** The first call also runs the checks of the real times. */
  @Test
  void timesThatDoNotFitSayWhatWouldGoWrong() {
    Timings.ascending("nothing", 1, 2, 3);
    assertThatThrownBy(() -> Timings.ascending("a reply is lost", 1, 5, 5))
        .hasMessage("5 ms must be less than 5 ms, or a reply is lost");
  }
}
