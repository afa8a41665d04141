package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.program.parts.Crew;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.rules.Cell;
import meridian.rules.Change;
import meridian.rules.Draft;
import meridian.rules.Edit;
import meridian.rules.Names;
import meridian.rules.Shape;
import meridian.rules.Times;
import meridian.rules.Weights;
import meridian.top.Helpers;
import org.junit.jupiter.api.Test;

/**
 * A cell over made-up children, and its parent. Their vertices lie along a line, so that bounds
 * rule middles out as they do on roads, and lookups would meet few of the times that are compared
 * here.
 */
class WideRepairTest {
  private static final long CELL = Names.cell(10, 3);
  private static final long ROOT = Names.cell(11, 4);

  /** A strip of one vertex has bounds that are exact. */
  private static final int[] COUNTS = {1, 2, 32, 33, 33, 50, 65, 97, 161, 290};

  private static final Crew HELPERS = new Helpers(3);

  @Test
  void everyTimeIsAsIfTheCellsWereBuiltAnew() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 60); seed++) {
      var cells = new Cells(new SplittableRandom(seed));
      Crew helpers = seed % 2 == 0 ? Crew.NONE : HELPERS;
      var space =
          new Interpreter() {
            {
              crew = helpers;
            }
          };
      cells.build().forEach(space::write);
      for (int round = 0; round < 12; round++) {
        Stream.generate(cells::change).limit(1 + round % 3 * round).forEach(space::write);
        space.runInStages();
        var anew = new Interpreter();
        cells.build().forEach(anew::write);
        assertThat(times(space)).as("seed %d, round %d", seed, round).isEqualTo(times(anew));
      }
    }
  }

  /**
   * A list of the wrong class is enough to keep all parts on one core, and nothing would say so.
   */
  @Test
  void everyStepOfAWideCellIsOfferedToIdleCores() {
    var cells = new Cells(new SplittableRandom(1), 290, 290);
    var offers = new AtomicInteger();
    var asked = new AtomicInteger();
    var space =
        new Interpreter() {
          {
            crew =
                new Crew() {
                  @Override
                  public int idle() {
                    asked.incrementAndGet();
                    return 1;
                  }

                  @Override
                  public void offer(Runnable help) {
                    offers.incrementAndGet();
                  }

                  @Override
                  public boolean isNeededElsewhere() {
                    return false;
                  }
                };
          }

          @Override
          protected boolean diverts(Object tuple) {
            return ((Change) tuple).cell() == ROOT;
          }
        };
    cells.build().forEach(space::write);
    long[] edge = cells.edges.getFirst();
    space.write(
        new Change(
            CELL, new Edit.Traffic(new long[] {edge[0]}, new long[] {edge[1]}, new int[] {7})));
    space.runInStages();

    assertThat(offers).hasValue(asked.get()).hasValue(5);
  }

  private static long[] times(Interpreter space) {
    Weights cell = space.weights(CELL);
    Weights root = space.weights(ROOT);
    return Stream.of(
            cell.up(),
            cell.down(),
            space.clique(CELL, CELL),
            space.clique(ROOT, CELL),
            root.up(),
            root.down())
        .flatMapToLong(times -> IntStream.range(0, times.size()).mapToLong(times::get))
        .toArray();
  }

  private static final class Cells {
    final SplittableRandom random;
    final int own;
    final int around;
    final int noise;
    final List<Edit.Reshaped> children = new ArrayList<>();

    /** Each has its two ends and its weight. */
    final List<long[]> edges = new ArrayList<>();

    Cells(SplittableRandom random) {
      this(random, COUNTS[random.nextInt(COUNTS.length)], COUNTS[random.nextInt(COUNTS.length)]);
    }

    Cells(SplittableRandom random, int own, int around) {
      this.random = random;
      this.own = own;
      this.around = around;
      noise = 1 << random.nextInt(10);
      for (int child = 0, count = random.nextInt(1, 5); child < count; child++) {
        children.add(child(Names.cell(child, 2)));
      }
      for (int v = 0; v < own; v += 7) {
        long one = Names.vertex(CELL, v);
        long other = Names.vertex(ROOT, random.nextInt(around));
        edges.add(new long[] {one, other, 1000});
        edges.add(new long[] {other, one, 1000});
      }
    }

    Edit.Reshaped child(long name) {
      long[] real = LongStream.concat(stretch(CELL, own), stretch(ROOT, around)).toArray();
      long[] boundary =
          LongStream.concat(
                  LongStream.of(real),
                  LongStream.range(0, random.nextInt(3)).map(i -> Names.source(4 * i)))
              .toArray();
      int[] times = new int[boundary.length * real.length];
      int deadEnd = random.nextInt(2 * real.length);
      for (int at = 0; at < times.length; at++) {
        int row = at / real.length;
        int column = at % real.length;
        int distance = Math.abs(Names.index(boundary[row]) - Names.index(real[column]));
        times[at] = row == column || row == deadEnd ? -1 : 100 * distance + random.nextInt(noise);
      }
      return new Edit.Reshaped(name, boundary, false, new Times(times, new long[0]));
    }

    LongStream stretch(long home, int count) {
      int first = random.nextBoolean() ? 0 : random.nextInt(count);
      int step = random.nextInt(4) == 0 ? 3 : 1;
      return IntStream.iterate(first, v -> v < count, v -> v + step)
          .mapToLong(v -> Names.vertex(home, v));
    }

    List<Record> build() {
      var draft = new Draft(new Shape.Site(CELL, ROOT, 0, own, around));
      edges.forEach(edge -> draft.load(edge[0], edge[1], (int) edge[2]));
      Cell cell = Cell.build(draft, children);
      var top = new Draft(new Shape.Site(ROOT, Names.NO_CELL, 0, around, around));
      return Stream.of(cell, Cell.build(top, List.of(cell.outline())))
          .flatMap(one -> one.tuples().stream())
          .toList();
    }

    Change change() {
      if (random.nextInt(5) > 0) {
        return new Change(CELL, changeBlock(children.get(random.nextInt(children.size()))));
      }
      long[] edge = edges.get(random.nextInt(edges.size()));
      edge[2] = random.nextInt(5000);
      return new Change(
          CELL,
          new Edit.Traffic(new long[] {edge[0]}, new long[] {edge[1]}, new int[] {(int) edge[2]}));
    }

    Edit.Retimed changeBlock(Edit.Reshaped child) {
      int[] times = child.clique().narrow();
      int rows = child.boundary().length;
      int columns = times.length / rows;
      var entries = new BitSet();
      int column = random.nextBoolean() ? 0 : random.nextInt(columns);
      int end = Math.min(columns, column + (1 << random.nextInt(9)));
      for (int row = random.nextInt(rows), left = 1 << random.nextInt(8);
          row < rows && left > 0;
          row++, left--) {
        entries.set(row * columns + column, row * columns + end);
        entries.clear(row * columns + Math.min(row, columns));
      }
      IntUnaryOperator edit = edit();
      entries.stream().forEach(at -> times[at] = edit.applyAsInt(times[at]));
      int[] changed = entries.stream().map(at -> times[at]).toArray();
      return new Edit.Retimed(
          child.child(), entries.toLongArray(), new Times(changed, new long[0]));
    }

    IntUnaryOperator edit() {
      int amount = random.nextInt(-300, 3000);
      return switch (random.nextInt(60)) {
        case 0 -> _ -> (1 << 30) - 1 - amount;
        case 1, 2, 3, 4, 5 -> _ -> -1;
        default -> time -> Math.max(0, time + amount);
      };
    }
  }
}
