package meridian.index.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import meridian.index.Route;
import meridian.index.Tables;
import meridian.rules.Times;

/**
 * A table of times: each vertex climbs, and each pair then only adds up labels. The targets are
 * taken in blocks of a bounded size, and the sources climb once for each block.
 */
public final class ManyToMany {
  public static final long BLOCK_BYTES = Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 32);

  private static final int STEP_BYTES = 96;

  /** The vertices of one cell from which a target is reached. */
  private record Reached(long cell, boolean open, int[] locals, long[] times) {
    static Reached of(Climb.Step step) {
      long[] labels = step.labels();
      int[] reached =
          IntStream.range(0, step.labelCount()).filter(i -> labels[i] < Times.NEVER).toArray();
      int[] locals = Arrays.stream(reached).map(step::vertexOf).toArray();
      long[] times = Arrays.stream(reached).mapToLong(i -> labels[i]).toArray();
      return new Reached(step.rows().cell, step.rows().open, locals, times);
    }

    long bytes() {
      return STEP_BYTES + (long) (Integer.BYTES + Long.BYTES) * locals.length;
    }

    long leastFrom(Spread spread) {
      long[] labels = spread.labels(cell, open);
      long least = Times.NEVER;
      for (int i = 0; labels != null && i < locals.length; i++) {
        least = Math.min(least, labels[locals[i]] + times[i]);
      }
      return least;
    }
  }

  private ManyToMany() {}

  public static long[][] times(Tables tables, long[] from, long[] to, long blockBytes) {
    long[][] times = new long[from.length][to.length];
    for (int first = 0; first < to.length; ) {
      List<List<Reached>> block = block(tables, to, first, blockBytes);
      for (int i = 0; i < from.length; i++) {
        try (SearchRoom.Loan room = SearchRoom.OF_PROCESS.lend(true)) {
          Spread spread = Spread.from(tables, from[i], Times.NEVER, room);
          for (int j = 0; j < block.size(); j++) {
            times[i][first + j] = time(spread, block.get(j));
          }
        }
      }
      first += block.size();
    }
    return times;
  }

  private static List<List<Reached>> block(Tables tables, long[] to, int first, long mostBytes) {
    var scratch = new Scratch();
    List<List<Reached>> block = new ArrayList<>();
    long bytes = 0;
    for (int j = first; j < to.length && bytes < mostBytes; j++) {
      List<Reached> target = new ArrayList<>();
      Climb climb = new Climb(tables, Terminal.of(to[j]), false, scratch).finish(Times.NEVER);
      for (Climb.Step step = climb.top(); step != null; step = step.below()) {
        target.add(Reached.of(step));
        bytes += target.getLast().bytes();
      }
      block.add(target);
    }
    return block;
  }

  private static long time(Spread spread, List<Reached> target) {
    long best = Times.NEVER;
    for (Reached step : target) {
      best = Math.min(best, step.leastFrom(spread));
    }
    return best == Times.NEVER ? Route.UNREACHABLE : best;
  }
}
