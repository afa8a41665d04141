package blackboard.node.verbs;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.InPlace;
import blackboard.api.Out;
import blackboard.api.Program;
import blackboard.api.Rows;
import blackboard.api.Rules;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Rows changed in place, on their own partition and from another. Keys 0 and 9 lie apart. */
class InPlaceTest {
  private static final Duration WAIT = Duration.ofMinutes(2);

  record Totals(long[] sums) {}

  record Bins(long key, long row, String name, int[] counts, Totals totals) {}

  enum Then {
    NOTHING,
    READ_BACK,
    RENAME,
    USE_AFTER_STORING,
    FAIL
  }

  record Count(long key, long at, long row, int bin, Then then) {}

  record KeyedByArray(int[] numbers) {}

  record Poke(long key, int index, boolean inGuard) {}

  public static class Histograms implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.ranged(10);
      var bins = rules.table(Bins.class, keys, Bins::key, Bins::row);
      var odd = rules.table(KeyedByArray.class, keys, row -> (long) row.numbers()[0]);
      rules
          .rule("count", rules.bag(Count.class, keys, Count::key))
          .with(bins.rows(Count::at))
          .fire(Histograms::count);
      rules
          .rule("poke", rules.bag(Poke.class, keys, Poke::key))
          .with(odd.existing(Poke::key))
          .when((poke, slot) -> {
            if (poke.inGuard()) {
              slot.inPlace().ints(KeyedByArray::numbers).set(poke.index(), 5);
            }
            return true;
          })
          .fire((poke, slot, _) -> slot.inPlace().ints(KeyedByArray::numbers).set(poke.index(), 7));
    }

    private static void count(Count count, Rows<Bins> rows, Out out) {
      InPlace<Bins> row = rows.inPlace(count.row());
      InPlace.Longs sums = row.longs(bins -> bins.totals().sums());
      InPlace.Ints counts = row.ints(Bins::counts);
      int now = counts.get(count.bin()) + 1;
      counts.set(count.bin(), now);
      sums.set(count.bin(), sums.get(count.bin()) + 3_000_000_000L);
      int[] copy = out.scratch(counts.length(), -1);
      require(Arrays.stream(copy).allMatch(each -> each == -1));
      counts.copyTo(copy);
      require(copy[count.bin()] == now && row.outline().counts().length == 0);
      int[] part = {-1, -1};
      counts.copyTo(count.bin(), part, 1);
      require(part[0] == now && part[1] == -1);
      switch (count.then()) {
        case NOTHING -> {}
        case READ_BACK ->
            require(rows.range(count.row(), 9).iterator().next().counts()[count.bin()] == now);
        case RENAME, USE_AFTER_STORING -> {
          Bins whole = rows.find(count.row()).orElseThrow();
          rows.put(
              new Bins(
                  whole.key(), whole.row(), whole.name() + "x", whole.counts(), whole.totals()));
          InPlace.Ints again =
              count.then() == Then.RENAME ? rows.inPlace(count.row()).ints(Bins::counts) : counts;
          again.set(count.bin(), again.get(count.bin()) + 1);
        }
        case FAIL -> require(false);
      }
    }

    private static void require(boolean holds) {
      if (!holds) {
        throw new IllegalStateException("it does not hold");
      }
    }
  }

  private final Embedded node = Embedded.start();
  private final Space space = node.deploy("bins", new Histograms(), Deployment.withPartitions(2));

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void rowsOfEverySizeEndAsIfTheyHadBeenStoredWhole() {
    int[] sizes = {2, 3, 15, 2000};
    int[][] counts = new int[sizes.length][];
    long[][] sums = new long[sizes.length][];
    int[] renamings = new int[sizes.length];
    for (int row = 0; row < sizes.length; row++) {
      counts[row] = new int[sizes[row]];
      sums[row] = new long[sizes[row]];
      space.write(new Bins(9, row, "", counts[row], new Totals(sums[row])));
    }
    var random = new Random(1);
    int failures = 0;
    for (int round = 0; round < 40; round++) {
      Count[] batch = new Count[1 + random.nextInt(12)];
      for (int i = 0; i < batch.length; i++) {
        int row = random.nextInt(sizes.length);
        int bin = random.nextInt(sizes[row]);
        Then then = random.nextBoolean() ? Then.NOTHING : Then.values()[random.nextInt(5)];
        batch[i] = new Count(random.nextInt(4) == 0 ? 0 : 9, 9, row, bin, then);
        if (then == Then.FAIL || then == Then.USE_AFTER_STORING) {
          failures++;
        } else {
          counts[row][bin] += then == Then.RENAME ? 2 : 1;
          sums[row][bin] += 3_000_000_000L;
          renamings[row] += then == Then.RENAME ? 1 : 0;
        }
      }
      space.write(batch);
      assertThat(space.await(WAIT).parked()).isEqualTo(failures);
      assertThat(space.readAll(Match.of(Bins.class)))
          .hasSize(sizes.length)
          .allSatisfy(bins -> {
            assertThat(bins.counts()).isEqualTo(counts[(int) bins.row()]);
            assertThat(bins.totals().sums()).isEqualTo(sums[(int) bins.row()]);
            assertThat(bins.name()).hasSize(renamings[(int) bins.row()]);
          });
    }
  }

  @Test
  void neitherAGuardNorAChangeOfKeyGetsThrough() {
    space.write(new KeyedByArray(new int[100]));
    space.write(new Poke(0, 0, false), new Poke(0, 1, true), new Poke(0, 2, false));

    assertThat(space.await(WAIT).parked()).isEqualTo(2);
    assertThat(space.explain(Match.of(Poke.class), 2).toString())
        .contains("to another key", "when() may only look");
    assertThat(space.readAll(Match.of(KeyedByArray.class)).getFirst().numbers())
        .startsWith(0, 0, 7, 0);
  }
}
