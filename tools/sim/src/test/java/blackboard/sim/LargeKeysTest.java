package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A key of several pages, between small ones. */
class LargeKeysTest {
  private static final Duration LONG = Duration.ofMinutes(1);
  private static final int ROWS = 100;

  record Line(long device, long number, String text) {}

  record Lines() implements Program {
    @Override
    public void define(Rules rules) {
      rules.table(Line.class, rules.ranged(3), Line::device, Line::number);
    }
  }

  private final Script script = new Script(3, 1, new Lines());

  private List<Line> write(long device, int rows, String letter) {
    List<Line> lines =
        LongStream.range(0, rows)
            .mapToObj(i -> new Line(device, i, letter.repeat(100_000)))
            .toList();
    lines.forEach(line -> script.await(script.space.write(line)));
    return lines;
  }

  @Test
  void aMirrorGetsEveryRowAndFollowsTheirChanges() {
    List<Line> before = write(0, 2, "a");
    List<Line> large = write(1, ROWS, "b");
    List<Line> after = write(2, 2, "c");
    Mirror mirror =
        script.await(
            Mirror.open(script.space, 1 << 30, List.of(Line.class), script.clients.process));
    for (String letter : List.of("d", "e")) {
      MirrorView view = script.await(mirror.fresh(LONG));
      assertThat(script.await(view.load(Line.class, 0L))).containsExactlyElementsOf(before);
      assertThat(script.await(view.load(Line.class, 1L))).containsExactlyElementsOf(large);
      assertThat(script.await(view.load(Line.class, 2L))).containsExactlyElementsOf(after);
      before = write(0, 2, letter);
      large = write(1, ROWS, letter);
      after = write(2, 2, letter);
    }
  }
}
