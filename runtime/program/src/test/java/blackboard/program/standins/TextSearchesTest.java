package blackboard.program.standins;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.program.Programs;
import blackboard.program.Schema;
import blackboard.program.Sources;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TextSearchesTest {
  /** The JDK takes minutes for each of these. */
  @Test
  void aRuleFinishesSearchesForLongRepetitiveTexts(@TempDir Path folder) {
    String body =
        """
        var half = "a".repeat(1 << 20); var text = half.repeat(8); var part = half + "b" + half;
        var built = new StringBuilder(text);
        throw new IllegalStateException(List.of(
            text.indexOf(part), text.indexOf(part, 1), text.indexOf(part, 1, text.length()),
            text.lastIndexOf(part), text.lastIndexOf(part, text.length()), Stream.of(part).anyMatch(text::contains),
            text.replace(part, "").length(), built.indexOf(part), built.indexOf(part, 1),
            built.lastIndexOf(part), built.lastIndexOf(part, text.length()), text.indexOf('a')).toString());
        """;
    Schema schema = Programs.load(Sources.rule(folder, "", "", body), null);
    assertThatThrownBy(() -> Sources.run(schema))
        .hasMessage("[-1, -1, -1, -1, -1, false, 8388608, -1, -1, -1, -1, 0]");
  }

  @Test
  void resultsAreTheJdks() {
    var random = new Random(1);
    for (int i = 0; i < 3_000; i++) {
      var built = new StringBuilder();
      random.ints(400, 0, 60).forEach(it -> built.append(it == 0 ? '€' : 'a'));
      String text = built.toString();
      int start = random.nextInt(300);
      String part = text.substring(start, start + random.nextInt(60, 100)) + "€".repeat(i % 2);
      int from = i % 50 == 0 ? Integer.MAX_VALUE : random.nextInt(-120, 450);
      int end = random.nextInt(start, 401);
      assertThat(TextSearches.indexOf(text, part, from)).isEqualTo(text.indexOf(part, from));
      assertThat(TextSearches.indexOf(built, part)).isEqualTo(built.indexOf(part));
      assertThat(TextSearches.indexOf(text, part, start / 2, end))
          .isEqualTo(text.indexOf(part, start / 2, end));
      assertThat(TextSearches.lastIndexOf(text, part, from))
          .isEqualTo(text.lastIndexOf(part, from));
      assertThat(TextSearches.lastIndexOf(built, part)).isEqualTo(built.lastIndexOf(part));
      assertThat(TextSearches.replace(text, part, "-")).isEqualTo(text.replace(part, "-"));
    }
  }
}
