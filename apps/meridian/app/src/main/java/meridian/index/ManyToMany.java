package meridian.index;

import java.util.Arrays;
import java.util.List;
import meridian.rules.Times;

/** A table of times: each vertex climbs once, and each pair then only adds up labels. */
final class ManyToMany {
  private ManyToMany() {}

  static long[][] times(Tables tables, long[] from, long[] to) {
    List<Climb> targets =
        Arrays.stream(to)
            .mapToObj(v -> new Climb(tables, v, false, new Scratch()).finish(Times.NEVER))
            .toList();
    long[][] times = new long[from.length][];
    Arrays.setAll(times, i -> row(tables, from[i], targets));
    return times;
  }

  private static long[] row(Tables tables, long from, List<Climb> targets) {
    Spread spread = Spread.from(tables, from, Times.NEVER);
    long[] row = new long[targets.size()];
    for (int i = 0; i < row.length; i++) {
      long best = Times.NEVER;
      for (Climb.Step step = targets.get(i).top(); step != null; step = step.below()) {
        long[] labels = spread.labels(step.shape());
        if (labels != null) {
          best = Math.min(best, leastSum(labels, step.labels()));
        }
      }
      row[i] = best == Times.NEVER ? Route.UNREACHABLE : best;
    }
    return row;
  }

  private static long leastSum(long[] one, long[] other) {
    long least = Times.NEVER;
    for (int i = 0; i < one.length; i++) {
      least = Math.min(least, one[i] + other[i]);
    }
    return least;
  }
}
