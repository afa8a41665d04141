package architecture;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Since;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The guard of the formats finds what it is there to find. */
class ReleasedShapesTest {
  private static final String RELEASE =
      "a.Call = a.Change | a.Get; a.Change = a.Put; a.Put(a.Pair pair, a.Mode mode); a.Get();"
          + " a.Pair(long high, long low); a.Mode = ON | OFF";

  private static final String NEXT_RELEASE =
      "a.Call = a.Put | a.Get | a.Swap; a.Put(a.Pair pair, a.Mode mode); a.Get(); a.Swap(int count);"
          + " a.Pair(long high, long low); a.Mode = ON | OFF | AUTO";

  sealed interface Call {}

  sealed interface Change extends Call {}

  record Put(Renamed pair, Mode mode) implements Change {}

  @Since(5)
  record Swap(int count) implements Change {}

  record Get() implements Call {}

  record Renamed(long high, long low) {}

  enum Mode {
    ON,
    OFF,
    @Since(5)
    AUTO
  }

  @Test
  void aRenamedTypeAndMarkedAdditionsPass() {
    assertThat(differences(4, RELEASE)).isEmpty();
  }

  @Test
  void aMarkedCaseOfAnInnerTypeRenumbersNoOther() {
    assertThat(Codec.of(Call.class).encode(new Get())).containsExactly(1);
    assertThat(Codec.of(Call.class).encode(new Swap(0))).containsExactly(2, 0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      value = {
        "long high, long low > long low, long high",
        "long high, long low > long high",
        "long low > long[] low",
        "a.Change | a.Get > a.Get | a.Change",
        "a.Change | a.Get > a.Change",
        "ON | OFF > ON",
        "ON | OFF > OFF | ON",
        "a.Get() > a.Get(); a.Gone(int count)"
      })
  void anyOtherChangeIsFound(String now, String was) {
    assertThat(differences(4, RELEASE.replace(now, was))).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      value = {
        "int count > long count",
        "a.Get | a.Swap > a.Get",
        "a.Get | a.Swap > a.Swap | a.Get",
        "OFF | AUTO > OFF"
      })
  void aMarkExcusesNothingOnceItsLevelIsReleased(String now, String was) {
    assertThat(differences(5, NEXT_RELEASE)).isEmpty();
    assertThat(differences(5, NEXT_RELEASE.replace(now, was))).isNotEmpty();
  }

  private static List<String> differences(int level, String release) {
    return new ReleasedShapes(level, List.of(release.split("; ")))
        .differencesFrom(List.of(Call.class));
  }
}
