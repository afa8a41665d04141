package meridian.index.search;

import meridian.index.CellRows;
import meridian.rules.Shape;
import meridian.rules.Weights;
import org.jspecify.annotations.Nullable;

/**
 * Reads one number from each cache line that a lookup is about to need. The lookup would wait for
 * one line after another, but these reads depend on nothing, so the processor waits for all at
 * once. A caller must store the sum that it gets, or the compiler drops the reads.
 */
final class Touch {
  private static final int INTS_PER_LINE = 16;

  /** Of a larger array a lookup reads little, and in long runs that the processor foresees. */
  private static final int MOST_INTS = 4096;

  /** A bound may spare a sweep most of a larger group. */
  private static final int MOST_GROUP_INTS = 512;

  private static final int FEW_INTS = 400;

  private Touch() {}

  /** For a climb that begins in a cell: the first line of each array, which has its length. */
  static int forClimb(CellRows cell, boolean forward) {
    return cell.narrowTimes(forward).length
        + cell.heads.length
        + cell.start.length
        + cell.headAt.length
        + cell.joined.length
        + cell.natives.length;
  }

  /** For a climb that is about to leave a cell. */
  static int forPlan(@Nullable Ascent ascent) {
    return ascent == null ? 0 : lines(ascent.plan, 0);
  }

  /** For a sweep that comes from a child. */
  static int forSweep(Ascent ascent, int[] times) {
    int[] plan = ascent.plan;
    int sum = 0;
    for (int at = ascent.width; at < plan.length; at += Ascent.HEADER + plan[at + 3]) {
      int rows = plan[at + 1];
      int start = plan[at + 2];
      int size = Ascent.arcsIn(rows, plan[at + 3]);
      int end = Math.min(times.length, start + Math.min(size + INTS_PER_LINE - 1, MOST_GROUP_INTS));
      for (int i = start; i < end; i += INTS_PER_LINE) {
        sum += times[i];
      }
    }
    return sum;
  }

  /** For a sweep that begins at a vertex. */
  static int forSweep(CellRows cell, boolean forward, int entry) {
    if (cell.open || entry >= cell.own) {
      return 0;
    }
    return lines(cell.start, entry)
        + lines(cell.headAt, entry)
        + (cell.joined[entry] == cell.joined[cell.own] ? 1 : 0)
        + lines(cell.heads, cell.headAt[entry])
        + lines(cell.narrowTimes(forward), cell.start[entry]);
  }

  /** For a path through a cell. It passes through much of a leaf, and little of any other. */
  static int forPath(Shape shape, Weights weights) {
    Shape.Arcs arcs = shape.arcs();
    Shape.Children children = shape.children();
    int[][] arrays = {
      shape.edges().start(), shape.edges().heads(), arcs.belowStart(), arcs.below(), arcs.start(),
      arcs.headAt(), arcs.heads(), weights.up().narrow(), weights.down().narrow(), weights.edges(),
      children.start(), children.vertices()
    };
    long[] names = shape.vertices();
    int sum = names.length + arcs.joined().length + children.cells().length;
    for (int[] each : arrays) {
      sum += each.length;
    }
    boolean isLeaf = children.cells().length == 0;
    for (int[] each : arrays) {
      sum += isLeaf || each.length <= FEW_INTS ? lines(each, 0) : 0;
    }
    for (int i = 0; isLeaf && i < Math.min(names.length, MOST_INTS); i += INTS_PER_LINE / 2) {
      sum += (int) names[i];
    }
    return sum;
  }

  private static int lines(int[] values, int from) {
    int sum = 0;
    if (values.length - from <= MOST_INTS) {
      for (int i = from; i < values.length; i += INTS_PER_LINE) {
        sum += values[i];
      }
    }
    return sum;
  }
}
