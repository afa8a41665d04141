package blackboard.node.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScalarTest {
  private static Object read(Class<?> type, String text) {
    return Objects.requireNonNull(Scalar.of(type)).readKey(text);
  }

  @ParameterizedTest
  @CsvSource({
    "java.util.UUID, 123e4567e-89b-12d3-a456-426614174000",
    "java.util.UUID, +23e4567-e89b-12d3-a456-426614174000",
    "java.util.UUID, 123e4567-e89b-12d3-a45-6426614174000",
    "java.time.Instant, 2016-12-31T23:59:60Z",
    "java.time.Instant, 2016-12-31T23:59:60.5+01:00",
    "float, 1e-60",
    "double, -0.001e-400",
    "double, 1d",
    "java.math.BigDecimal, 1e200000000",
    "java.math.BigDecimal, 1e-501",
    "double, 0x1p4"
  })
  void textThatWouldBecomeAnotherValueIsRefused(Class<?> type, String text) {
    assertThatThrownBy(() -> read(type, text)).isInstanceOf(JsonMistake.class);
  }

  @ParameterizedTest
  @CsvSource({
    "java.util.UUID, 123E4567-E89B-12D3-A456-426614174000, 123e4567-e89b-12d3-a456-426614174000",
    "java.time.Instant, 2016-12-31T23:59:59.60+01:00, 2016-12-31T22:59:59.600Z",
    "java.time.Instant, 2016-12-31T24:00:00Z, 2017-01-01T00:00:00Z",
    "float, 1.4e-45, 1.4E-45",
    "float, 0.10000000149011612, 0.1",
    "double, -0.00E-15, -0.0",
    "double, -Infinity, -Infinity"
  })
  void otherSpellingsOfTheSameValueAreRead(Class<?> type, String text, String usual) {
    assertThat(read(type, text)).hasToString(usual);
  }
}
