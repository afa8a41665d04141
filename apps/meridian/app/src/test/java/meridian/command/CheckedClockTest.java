package meridian.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckedClockTest {
  private final List<String> complaints = new ArrayList<>();
  private long trueMillis = 1_800_000_000_000L;
  private long errorMillis;

  private final CheckedClock clock =
      new CheckedClock(
          () -> trueMillis + errorMillis,
          () -> trueMillis - 77,
          () -> OptionalLong.of(trueMillis),
          complaint -> {
            complaints.add(complaint);
            errorMillis = 0;
          });

  @ParameterizedTest
  @CsvSource({"-600000, 600 s behind", "28800000, 28800 s ahead"})
  void aWrongClockGivesNoTimeUntilItIsMended(long error, String words) {
    for (int round = 1; round <= 2; round++) {
      errorMillis = error;
      assertThat(clock.awaitRightMillis()).isEqualTo(trueMillis);
      trueMillis += 60_000;
      assertThat(clock.awaitRightMillis()).isEqualTo(trueMillis);
      assertThat(complaints).hasSize(round).allMatch(it -> it.contains(words));
    }
  }
}
