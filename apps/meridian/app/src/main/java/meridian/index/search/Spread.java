package meridian.index.search;

import java.util.Arrays;
import java.util.Objects;
import meridian.index.CellRows;
import meridian.index.Tables;
import meridian.rules.Names;
import org.jspecify.annotations.Nullable;

/**
 * The upward half of every route from one place, or of every route to it: its whole climb, and all
 * the open cells.
 */
final class Spread implements Upward {
  private final boolean forward;
  private final Climb.@Nullable Step[] stepsByLevel = new Climb.Step[Names.MAX_LEVEL + 1];
  private final double[] @Nullable [] metresByLevel = new double[Names.MAX_LEVEL + 1][];
  private final Climb.Step top;
  private final double[] seedMetres;
  private final Frontier frontier;

  private Spread(
      Tables tables,
      Climb.Step top,
      double[] seedMetres,
      boolean forward,
      long bound,
      SearchRoom.Loan room) {
    this.top = top;
    this.seedMetres = seedMetres;
    this.forward = forward;
    frontier = new Frontier(tables, forward, new Frontier.Meeting(bound), room);
    if (top.shape().open()) {
      frontier.seed(top).exhaust();
    }
    for (Climb.Step step = top; step != null; step = step.below()) {
      stepsByLevel[Names.level(step.rows().cell)] = step;
    }
  }

  static Spread of(
      Tables tables,
      Terminal place,
      boolean forward,
      long bound,
      SearchRoom.Loan room,
      Scratch scratch) {
    Climb climb = new Climb(tables, place, forward, scratch).finish(bound);
    return new Spread(tables, climb.top(), place.metres(), forward, bound, room);
  }

  static Spread fromSet(Tables tables, long source, long root, long bound, SearchRoom.Loan room) {
    Climb.Step top = Search.atSource(tables.cell(root), source);
    return new Spread(tables, top, new double[1], true, bound, room);
  }

  @Override
  public long @Nullable [] labels(CellRows rows) {
    if (rows.open) {
      return frontier.times(rows.cell);
    }
    Climb.Step step = stepsByLevel[Names.level(rows.cell)];
    return step != null && step.rows().cell == rows.cell ? step.labels() : null;
  }

  /** The length of the route behind one of those labels. */
  double metres(CellRows rows, int vertex, Measuring measuring) {
    if (rows.open) {
      Frontier.Trail trail = frontier.trail(rows.cell, vertex);
      return metres(top, trail.seed(), measuring) + measuring.metres(trail.hops());
    }
    return metres(Objects.requireNonNull(stepsByLevel[Names.level(rows.cell)]), vertex, measuring);
  }

  private double metres(Climb.Step step, int vertex, Measuring measuring) {
    int level = Names.level(step.rows().cell);
    if (step.rows().open) {
      return measure(step, vertex, measuring);
    }
    double[] known = metresByLevel[level];
    if (known == null) {
      known = unknownLengths(step.size());
      metresByLevel[level] = known;
    }
    if (Double.isNaN(known[vertex])) {
      known[vertex] = measure(step, vertex, measuring);
    }
    return known[vertex];
  }

  private double measure(Climb.Step step, int vertex, Measuring measuring) {
    if (step.beginsAt(vertex)) {
      return seedMetres[step.seedAt(vertex)];
    }
    int same = step.sameBelow(vertex);
    if (same >= 0) {
      return metres(Objects.requireNonNull(step.below()), same, measuring);
    }
    int lower = step.labelledBy(vertex, forward);
    long time = step.labels()[vertex] - step.labels()[lower];
    return metres(step, lower, measuring)
        + measuring.metres(step.rows(), forward ? lower : vertex, forward ? vertex : lower, time);
  }

  static double[] unknownLengths(int count) {
    double[] lengths = new double[count];
    Arrays.fill(lengths, Double.NaN);
    return lengths;
  }
}
