package meridian.index.search;

import meridian.index.CellRows;
import meridian.rules.Shape;
import meridian.rules.Times;

/** Settles one closed cell for a climb, in one pass: arcs lead only to later vertices. */
final class Sweep {
  /** Narrower registers do no better than the compiler's own loops. */
  private static final boolean IN_VECTORS =
      ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent() && VectorSweep.LANES >= 4;

  private static final int SHORTEST_VECTOR_ROW = 8;

  private Sweep() {}

  /** Follows the arcs of every vertex from {@code entry} on whose label is below a bound. */
  static void run(
      CellRows cell, boolean forward, long[] labels, int entry, long bound, Scratch scratch) {
    int[] narrow = cell.narrowTimes(forward);
    int own = cell.own;
    int vertex = entry;
    while (vertex < own) {
      int rows = 1;
      long label = labels[vertex];
      if (label < bound) {
        int start = cell.start[vertex];
        int count = cell.start[vertex + 1] - start;
        boolean grouped = count >= SHORTEST_VECTOR_ROW && cell.joined[vertex + 1];
        boolean inVectors = IN_VECTORS && narrow.length > 0;
        // A cell's first row goes alone, and the rest of its group, often all the cell, follows.
        if (inVectors && grouped && start >= VectorSweep.LANES) {
          rows = cell.groupEnd(vertex, own) - vertex;
          long[] lined = scratch.row(count + VectorSweep.LANES);
          VectorSweep.run(cell, vertex, rows, narrow, labels, bound, lined);
        } else if (!inVectors && grouped && count > Times.LONG_ROW) {
          int limit = Math.min(own, vertex + count - Times.LONG_ROW + 1);
          rows = (cell.groupEnd(vertex, limit) - vertex) / 2 * 2;
          Times times = cell.times(forward);
          block(cell.shape.arcs(), vertex, rows, times, labels, bound, scratch.row(count));
        } else if (narrow.length > 0) {
          relax(narrow, start, count, label, cell.heads, cell.headAt[vertex], labels);
        } else {
          cell.times(forward).relax(start, count, label, cell.heads, cell.headAt[vertex], labels);
        }
      }
      vertex += rows;
    }
  }

  private static void relax(
      int[] times, int first, int count, long base, int[] heads, int firstHead, long[] labels) {
    for (int j = 0; j < count; j++) {
      int head = heads[firstHead + j];
      labels[head] = Math.min(labels[head], base + (times[first + j] & Times.NEVER));
    }
  }

  /**
   * Follows the arcs of an even number of vertices in one group. Their heads' labels are first
   * lined up as the rows are, which lets the rows be added in as vectors.
   */
  private static void block(
      Shape.Arcs arcs, int first, int rows, Times times, long[] labels, long bound, long[] lined) {
    int[] heads = arcs.heads();
    int firstHead = arcs.headAt()[first];
    int count = arcs.count(first);
    for (int j = 0; j < count; j++) {
      lined[j] = labels[heads[firstHead + j]];
    }
    for (int j = 0; j < rows; j += 2) {
      int offset = arcs.start()[first + j + 1] - count;
      long label = j == 0 ? labels[first] : lined[j - 1];
      lined[j] = Math.min(lined[j], label + times.get(offset + j));
      if (Math.min(label, lined[j]) < bound) {
        times.fold(
            offset, label, arcs.start()[first + j + 2] - count, lined[j], lined, j + 1, count);
      }
    }
    for (int j = 0; j < count; j++) {
      labels[heads[firstHead + j]] = lined[j];
    }
  }
}
