package blackboard.wire;

import static blackboard.wire.FormatLevel.FLOOR;
import static blackboard.wire.FormatLevel.NEWEST;
import static blackboard.wire.RefusalCode.NONE;
import static blackboard.wire.RefusalCode.SWAMPED;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RefusalCodeTest {
  @Test
  void onceFinalizedOnlyTheCodeCounts() {
    assertThat(SWAMPED.isMeantBy(SWAMPED.at(NEWEST), "other words", NEWEST)).isTrue();
    assertThat(SWAMPED.isMeantBy(NONE, SWAMPED.words(), NEWEST)).isFalse();
  }

  @Test
  void untilThenNoneIsSentAndTheWordsCount() {
    assertThat(SWAMPED.at(FLOOR)).isEqualTo(NONE);
    assertThat(SWAMPED.isMeantBy(NONE, SWAMPED.words(), FLOOR)).isTrue();
    assertThat(SWAMPED.isMeantBy(NONE, "other words", FLOOR)).isFalse();
  }
}
