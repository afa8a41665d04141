package meridian.index.search;

import meridian.index.CellRows;
import meridian.rules.Names;
import meridian.rules.Shape;
import meridian.rules.Weights;

/**
 * Reads one number from each cache line that a lookup is about to need. The lookup would wait for
 * one line after another, but these reads depend on nothing, so the processor waits for all at
 * once. A caller must store the sum that it gets, or the compiler drops the reads.
 */
final class Touch {
  private static final int INTS_PER_LINE = 16;

  /** Of a larger array a lookup reads little, and in long runs that the processor foresees. */
  private static final int MOST_INTS = 4096;

  private Touch() {}

  /** For a climb that comes to a cell: the first line of each array, which has its length. */
  static int forClimb(CellRows cell, boolean forward) {
    int sum =
        cell.narrowTimes(forward).length
            + cell.heads.length
            + cell.start.length
            + cell.headAt.length
            + cell.joined.length
            + cell.vertices.length;
    return Names.level(cell.cell) == 0
        ? sum + cell.natives.length
        : sum + cell.childCells.length + cell.childStart.length + cell.childVertices.length;
  }

  /** For a sweep that begins at a vertex. */
  static int forSweep(CellRows cell, boolean forward, int entry) {
    if (cell.open || entry >= cell.own) {
      return 0;
    }
    return lines(cell.start, entry)
        + lines(cell.headAt, entry)
        + (cell.joined[entry] == cell.joined[cell.own] ? 1 : 0)
        + (int) (cell.vertices[Math.min(cell.own, cell.size - 1)] + cell.vertices[cell.size - 1])
        + lines(cell.heads, cell.headAt[entry])
        + lines(cell.narrowTimes(forward), cell.start[entry]);
  }

  /** For a path through a cell. It passes through much of a leaf, and little of any other. */
  static int forPath(Shape shape, Weights weights) {
    Shape.Arcs arcs = shape.arcs();
    Shape.Children children = shape.children();
    boolean all = children.cells().length == 0;
    int sum =
        start(shape.edges().start(), all)
            + start(shape.edges().heads(), all)
            + start(arcs.belowStart(), all)
            + start(arcs.below(), all)
            + start(arcs.start(), all)
            + start(arcs.headAt(), all)
            + start(arcs.heads(), all)
            + start(weights.up().narrow(), all)
            + start(weights.down().narrow(), all)
            + start(weights.edges(), all)
            + children.start().length
            + lines(children.vertices(), 0);
    long[] names = shape.vertices();
    for (int i = 0; all && i < Math.min(names.length, MOST_INTS); i += INTS_PER_LINE / 2) {
      sum += (int) names[i];
    }
    return sum;
  }

  private static int start(int[] values, boolean andTheRest) {
    return andTheRest ? lines(values, 0) : values.length;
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
