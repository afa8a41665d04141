package meridian.index;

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
  static void run(Shape shape, Times times, long[] labels, int entry, long bound, Scratch scratch) {
    Shape.Arcs arcs = shape.arcs();
    int own = shape.own();
    int vertex = entry;
    while (vertex < own) {
      int rows = 1;
      if (labels[vertex] < bound) {
        int count = arcs.count(vertex);
        int start = arcs.start()[vertex];
        boolean grouped = count >= SHORTEST_VECTOR_ROW && arcs.joined()[vertex + 1];
        if (IN_VECTORS && grouped && times.wide().length == 0 && start >= VectorSweep.LANES) {
          rows = arcs.groupEnd(vertex, own) - vertex;
          long[] lined = scratch.row(count + VectorSweep.LANES);
          VectorSweep.run(arcs, vertex, rows, times.narrow(), labels, bound, lined);
        } else if (grouped && count > Times.LONG_ROW) {
          int limit = Math.min(own, vertex + count - Times.LONG_ROW + 1);
          rows = (arcs.groupEnd(vertex, limit) - vertex) / 2 * 2;
          block(arcs, vertex, rows, times, labels, bound, scratch.row(count));
        } else {
          times.relax(start, count, labels[vertex], arcs.heads(), arcs.headAt()[vertex], labels);
        }
      }
      vertex += rows;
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
