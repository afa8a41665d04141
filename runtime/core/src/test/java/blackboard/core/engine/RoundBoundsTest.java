package blackboard.core.engine;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Rules;
import org.junit.jupiter.api.Test;

/** A round runs only so many of its tasks in one batch, and the rest go to the next. */
class RoundBoundsTest {
  private static final int PARTITIONS = 8;

  record Histogram(long id, int[] counts) {}

  record Sample(long histogram, int bin) {}

  record Slow(long at, long histogram, int number) {}

  record Spray(long histogram) {}

  record Done(long at, int number) {}

  record Speck() {}

  private int fired;
  private final Engines engines = new Engines(PARTITIONS, this::define);

  private void define(Rules rules) {
    var keys = rules.ranged(10 * PARTITIONS);
    var histograms = rules.table(Histogram.class, keys, Histogram::id);
    var done = rules.bag(Done.class, keys, Done::at);
    var specks = rules.bag(Speck.class, keys, _ -> 15L);
    rules
        .rule("count", rules.bag(Sample.class, keys, _ -> 0L))
        .with(histograms.existing(Sample::histogram))
        .fire((sample, histogram, _) -> {
          fired++;
          var counts = histogram.inPlace().ints(Histogram::counts);
          counts.set(sample.bin, counts.get(sample.bin) + 1);
        });
    rules
        .rule("slow", rules.bag(Slow.class, keys, Slow::at))
        .with(histograms.slot(Slow::histogram))
        .fire((slow, _, out) -> {
          engines.millis += 20;
          out.emit(done, new Done(slow.at, slow.number));
        });
    rules
        .rule("spray", rules.bag(Spray.class, keys, _ -> 0L))
        .with(histograms.slot(Spray::histogram))
        .fire((_, _, out) -> {
          fired++;
          for (int i = 0; i < 1000; i++) {
            out.emit(specks, new Speck());
          }
        });
  }

  @Test
  void aRowThatIsChangedInPlaceCountsWhole() {
    engines.write(new Histogram(15, new int[100_000]));
    engines.settle();
    for (int i = 0; i < 100; i++) {
      engines.write(new Sample(15, i % 2));
    }
    firstRound();
    assertThat(fired).isBetween(1, 20);
    engines.settle();
    assertThat(engines.read(Histogram.class).getFirst().counts).startsWith(50, 50, 0);
  }

  @Test
  void aTinyTupleCountsForMoreThanItsBytes() {
    for (int i = 0; i < 300; i++) {
      engines.write(new Spray(15));
    }
    firstRound();
    assertThat(fired).isBetween(1, 200);
  }

  @Test
  void slowTasksLetTheBatchEndAndKeepTheirOrder() {
    for (int i = 0; i < 200; i++) {
      engines.write(new Slow(0, 15, i));
    }
    engines.settle();
    assertThat(engines.longestBatchMillis).isLessThan(300);
    assertThat(engines.read(Done.class)).extracting(Done::number).hasSize(200).isSorted();
  }

  @Test
  void alsoWhenManyRoundsGetTheirKeysAtOnce() {
    for (int i = 0; i < 210; i++) {
      int owner = 1 + i % (PARTITIONS - 1);
      engines.write(new Slow(owner, 10L * owner, i));
    }
    engines.settle();
    assertThat(engines.longestBatchMillis).isLessThan(300);
    assertThat(engines.read(Done.class)).hasSize(210);
  }

  private void firstRound() {
    engines.batch(0);
    engines.batch(1);
    engines.batch(0);
  }
}
