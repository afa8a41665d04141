package meridian.index.search;

import meridian.index.CellRows;
import meridian.index.Tables;
import meridian.rules.Names;
import meridian.rules.Times;
import org.jspecify.annotations.Nullable;

/**
 * Finds the time from a busy origin with a limit. Its lookups end in the same few cells, so the
 * origin's times to those cells' boundaries are carried down once in a run. A lookup then climbs
 * only to such a boundary, and not at all if the whole of that is beyond the limit.
 */
final class Arrivals {
  /** The least times to a cell's boundary. They are empty if none is below the origin's bound. */
  record AtBoundary(long cell, long[] times) {}

  private static final long[] BEYOND = {};

  private final Tables tables;
  private final KeptClimbs.Kept origin;
  private final Climb.Step summit;
  private final long bound;
  private final Scratch scratch;

  /** The summit is the last step of the origin's climb, and must not be in an open cell. */
  Arrivals(Tables tables, KeptClimbs.Kept origin, Climb.Step summit, long bound) {
    this.tables = tables;
    scratch = Scratch.forward(tables);
    this.origin = origin;
    this.summit = summit;
    this.bound = bound;
  }

  /** Gives the bound if the time is not below it. */
  long timeTo(Terminal to) {
    if (!summit.shape().site().spans(to.cell())) {
      return bound;
    }
    boolean isLeaf = Names.level(to.cell()) == 0 && to.cell() != summit.rows().cell;
    long last = isLeaf ? tables.cell(to.cell()).parent : to.cell();
    long[] arrivals = atBoundaryOf(last);
    if (arrivals.length == 0 && climbedIn(last) == null) {
      return bound;
    }
    long best = bound;
    var back = new Climb(tables, to, false, Scratch.backward(tables));
    do {
      back.sweep(best);
      Climb.Step step = back.top();
      long[] climbed = climbedIn(back.cell());
      if (climbed != null) {
        best = Math.min(best, leastSum(climbed, step.labels(), 0));
      }
      if (back.cell() == last) {
        return Math.min(best, leastSum(arrivals, step.labels(), step.rows().own));
      }
    } while (back.ascend(best));
    return best;
  }

  private static long leastSum(long[] times, long[] others, int firstOther) {
    long least = Times.NEVER;
    for (int i = 0; i < times.length; i++) {
      least = Math.min(least, times[i] + others[firstOther + i]);
    }
    return least;
  }

  private long @Nullable [] climbedIn(long cell) {
    Climb.Step step = summit;
    while (step != null && step.rows().cell > cell) {
      step = step.below();
    }
    return step != null && step.rows().cell == cell ? step.labels() : null;
  }

  private long[] atBoundaryOf(long cell) {
    if (cell == summit.rows().cell) {
      return BEYOND;
    }
    AtBoundary known = origin.arrivalsAt(cell);
    if (known == null) {
      known = new AtBoundary(cell, carryDown(tables.cell(cell)));
      origin.offer(known);
    }
    return known.times;
  }

  /** The routes down to a cell's boundary pass through the same vertices as the climbs from it. */
  private long[] carryDown(CellRows cell) {
    long[] above = atBoundaryOf(cell.parent);
    long[] climbed = climbedIn(cell.parent);
    if (above.length == 0 && climbed == null) {
      return BEYOND;
    }
    CellRows parent = tables.cell(cell.parent);
    int owner = scratch.take();
    long[] labels = scratch.unreached(parent);
    if (climbed != null) {
      System.arraycopy(climbed, 0, labels, 0, parent.size);
    }
    System.arraycopy(above, 0, labels, parent.own, above.length);
    Ascent ascent = cell.ascent(parent, tables);
    scratch.requireOwner(owner);
    scratch.touched += Touch.forSweep(ascent, parent.narrowTimes(false));
    settleGroups(ascent.plan, ascent.width, parent.times(false), labels);
    long[] times = new long[ascent.width];
    long least = Times.NEVER;
    for (int i = 0; i < times.length; i++) {
      times[i] = labels[ascent.plan[i]];
      least = Math.min(least, times[i]);
    }
    return least < bound ? times : BEYOND;
  }

  /** Settles a plan's groups from one on, the last first. */
  private static void settleGroups(int[] plan, int at, Times down, long[] labels) {
    if (at == plan.length) {
      return;
    }
    int count = plan[at + 3];
    int heads = at + Ascent.HEADER;
    settleGroups(plan, heads + count, down, labels);
    for (int row = plan[at + 1] - 1; row >= 0; row--) {
      int offset = plan[at + 2] + Ascent.arcsIn(row, count) - row;
      long least = labels[plan[at] + row];
      for (int j = row; j < count; j++) {
        least = Math.min(least, labels[plan[heads + j]] + down.get(offset + j));
      }
      labels[plan[at] + row] = least;
    }
  }
}
