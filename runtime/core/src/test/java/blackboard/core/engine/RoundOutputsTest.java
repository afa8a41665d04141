package blackboard.core.engine;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Rules;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How the outputs of a round's tasks reach a partition whose keys it holds. */
class RoundOutputsTest {
  private static final long FAR = 15;
  private static final String KILOBYTE = "x".repeat(1000);

  /** Its bag is read with {@code all}, and has a rule. */
  record Mark(long key, String text) {}

  /** Its bag keeps order, and its rule fails on the text "bad". */
  record Job(long key, String text) {}

  record Line(long key, long number, String text) {}

  /** Emits a tuple for each word: a mark if it starts with "m", and else a job. */
  record Emit(String words, int times) {}

  record TakeJob() {}

  record TakeMark(String text) {}

  record Fill(int lines) {}

  record Got(String text) {}

  private final Engines engines = new Engines(2, RoundOutputsTest::define);

  private static void define(Rules rules) {
    var keys = rules.ranged(20);
    var marks = rules.bag(Mark.class, keys, Mark::key).inOrder();
    var jobs = rules.bag(Job.class, keys, Job::key).inOrder();
    var lines = rules.table(Line.class, keys, Line::key, Line::number);
    var got = rules.bag(Got.class, keys, _ -> 0L);
    rules.rule("mark", marks).when(it -> it.text.equals("bad")).fire((_, _) -> fail());
    rules.rule("job", jobs).when(it -> it.text.equals("bad")).fire((_, _) -> fail());
    rules
        .rule("emit", rules.bag(Emit.class, keys, _ -> 0L))
        .with(marks.all(_ -> FAR))
        .fire((it, _, out) -> {
          for (String word : it.words.split(" ", -1)) {
            for (int i = 0; i < it.times; i++) {
              if (word.startsWith("m")) {
                out.emit(marks, new Mark(FAR, word));
              } else {
                out.emit(jobs, new Job(FAR, word));
              }
            }
          }
        });
    rules
        .rule("take job", rules.bag(TakeJob.class, keys, _ -> 0L))
        .with(jobs.take(_ -> FAR))
        .fire((_, job, out) -> out.emit(got, new Got(job.text)));
    rules
        .rule("take mark", rules.bag(TakeMark.class, keys, _ -> 0L))
        .with(marks.take(_ -> FAR, (it, mark) -> it.text.equals(mark.text)))
        .fire((_, mark, out) -> out.emit(got, new Got(mark.text)));
    rules
        .rule("fill", rules.bag(Fill.class, keys, _ -> 0L))
        .with(lines.rows(_ -> FAR))
        .fire((it, rows, _) -> {
          for (int i = 0; i < it.lines; i++) {
            rows.put(new Line(FAR, i, KILOBYTE));
          }
        });
  }

  private static void fail() {
    throw new IllegalStateException("bad");
  }

  @ParameterizedTest
  @ValueSource(strings = {"j", "m"})
  void manyTuplesDoNotTravelInOnePiece(String kind) {
    engines.write(new Emit("m " + kind + KILOBYTE, 8000));
    engines.settle();
    assertThat(engines.read(Mark.class).size() + engines.read(Job.class).size()).isEqualTo(16_000);
    assertThat(engines.largestLetterBytes).isLessThan(1 << 20);
  }

  @Test
  void norDoManyRows() {
    engines.write(new Fill(8000));
    engines.settle();
    assertThat(engines.read(Line.class)).hasSize(8000);
    assertThat(engines.largestLetterBytes).isLessThan(1 << 20);
  }

  @Test
  void aTaskOfTheRoundTakesNoneThatMustStayBehindAParkedOne() {
    engines.write(new Job(FAR, "bad"));
    engines.settle();
    engines.write(new Emit("m j", 1), new TakeJob());
    engines.settle();
    assertThat(engines.read(Got.class)).isEmpty();
  }

  @Test
  void norFromABagThatItReadsWhole() {
    engines.write(new Mark(FAR, "bad"));
    engines.settle();
    engines.write(new Emit("m", 1), new TakeMark("m"));
    engines.settle();
    assertThat(engines.read(Got.class)).isEmpty();
  }

  @Test
  void norAYoungerOneBeforeAnOlder() {
    engines.write(new Emit("j1 m j2", 1), new TakeJob());
    engines.settle();
    assertThat(engines.read(Got.class)).containsExactly(new Got("j1"));
  }

  @Test
  void whatTheRoundAddsAndTakesAgainDoesNotStay() {
    engines.write(new Mark(FAR, "m0"), new Mark(FAR, "m1"));
    engines.settle();
    engines.write(
        new Emit("m2 m3 m4", 1),
        new TakeMark("m3"),
        new TakeMark("m1"),
        new Emit("m5 m6", 1),
        new TakeMark("m6"),
        new TakeMark("m2"));
    assertThat(engines.settle()).as("one round").isLessThan(4);
    assertThat(engines.read(Mark.class)).extracting(Mark::text).containsExactly("m0", "m4", "m5");
  }
}
