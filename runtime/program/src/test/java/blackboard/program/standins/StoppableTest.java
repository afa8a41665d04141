package blackboard.program.standins;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.program.Programs;
import blackboard.program.Schema;
import blackboard.program.Sources;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The stand-ins must give what the JDK gives, or deployed programs would change. */
class StoppableTest {
  @Test
  void regularExpressionsGiveTheSame() {
    for (String regex : List.of("", ",", "\\.", "a*", "(?=b)", "\\s*,\\s*", "^(a)|\\X$", "\\bx?")) {
      for (String text : List.of("", ",", "a", "ab , b,,a.x,,", "\uD83D\uDE00,b")) {
        assertThat(Stoppable.matches(text, regex)).isEqualTo(text.matches(regex));
        assertThat(Stoppable.replaceAll(text, regex, "<$0>"))
            .isEqualTo(text.replaceAll(regex, "<$0>"));
        assertThat(Stoppable.replaceFirst(text, regex, "")).isEqualTo(text.replaceFirst(regex, ""));
        assertThat(Stoppable.splitAsStream(Pattern.compile(regex), text).toList())
            .isEqualTo(Pattern.compile(regex).splitAsStream(text).toList());
        for (int limit = -1; limit < 3; limit++) {
          assertThat(Stoppable.split(text, regex, limit)).isEqualTo(text.split(regex, limit));
          assertThat(Stoppable.splitWithDelimiters(text, regex, limit))
              .isEqualTo(text.splitWithDelimiters(regex, limit));
        }
      }
    }
  }

  @Test
  void powersAreTheSame() {
    for (String base : List.of("0", "-1", "2", "-8", "3", "-12", "1.50", "-7E+3")) {
      var decimal = new BigDecimal(base);
      BigInteger whole = decimal.unscaledValue();
      for (int exponent : List.of(0, 1, 7, 300_000, 300_001)) {
        assertThat(Stoppable.pow(whole, exponent).equals(whole.pow(exponent))).isTrue();
        BigDecimal power = Stoppable.pow(decimal, exponent);
        assertThat(power.unscaledValue().equals(whole.pow(exponent))).isTrue();
        assertThat(power.scale()).isEqualTo(decimal.pow(exponent).scale());
      }
    }
    assertThatThrownBy(() -> Stoppable.pow(BigInteger.TEN, Integer.MAX_VALUE))
        .isInstanceOf(ArithmeticException.class);
  }

  @Test
  void everyStandInLinksAndAGridKeepsItsShape(@TempDir Path folder) {
    String body =
        """
        var comma = java.util.regex.Pattern.compile(",+"); var text = "a,,b"; long wide = 7;
        var grid = new double[2][3][4];
        throw new IllegalStateException(List.of(
            grid.length, grid[1].length, grid[1][2].length, wide, text.repeat(2),
            text.matches("a.*"), text.replaceAll(",", ""), text.replaceFirst(",", ""),
            text.split(",").length, text.split(",", 2).length, text.splitWithDelimiters(",", 0).length,
            comma.split(text).length, comma.split(text, 1).length, comma.splitAsStream(text).count(),
            comma.splitWithDelimiters(text, 0).length, comma.asMatchPredicate().test(text),
            Stream.of(text).map(comma::matcher).allMatch(java.util.regex.Matcher::find),
            IntStream.rangeClosed(1, 3).boxed().toList(), java.math.BigInteger.TWO.pow(5)).toString());
        """;
    Schema schema = Programs.load(Sources.rule(folder, "", "", body), null);
    assertThatThrownBy(() -> Sources.run(schema))
        .hasMessage(
            "[2, 3, 4, 7, a,,ba,,b, true, ab, a,b, 3, 2, 5, 2, 1, 2, 3, false, true, [1, 2, 3], 32]");
  }
}
