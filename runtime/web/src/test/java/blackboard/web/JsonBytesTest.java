package blackboard.web;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class JsonBytesTest {
  @Test
  void writesNumbersAsTheLibraryDoes() {
    var random = new SplittableRandom(1);
    LongStream.concat(
            IntStream.range(0, 19).mapToLong(power -> Math.powExact(10L, power)),
            random.longs(5000).map(bits -> bits >>> random.nextInt(1, Long.SIZE)))
        .flatMap(value -> LongStream.of(value, value - 1, -value))
        .forEach(JsonBytesTest::check);
  }

  private static void check(long value) {
    int small = (int) (value % 1_000_000_000);
    var json = new JsonBytes(0).number(value).raw(' ').tenths(value).raw(" ").millionths(small);
    BigDecimal degrees = BigDecimal.valueOf(small, 6).stripTrailingZeros();
    assertThat(new String(json.take(), US_ASCII))
        .isEqualTo(
            "%d %s %s",
            value,
            BigDecimal.valueOf(value, 1).toPlainString(),
            degrees.setScale(Math.max(1, degrees.scale())).toPlainString());
  }
}
