package meridian.index.search;

import meridian.index.CellRows;
import meridian.rules.Shape;
import meridian.rules.Times;

/** Settles one closed cell for a climb, in one pass: arcs lead only to later vertices. */
final class Sweep {
  /** Narrower registers do no better than the compiler's own loops. */
  private static final boolean IN_VECTORS =
      ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent() && VectorSweep.LANES >= 4;

  private static final int FEWEST_VECTOR_ROWS = 3;
  private static final long[] NONE = {};

  private final CellRows cell;
  private final boolean forward;
  private final int[] narrow;
  private final long[] wide;
  private final long[] labels;
  private final long bound;
  private final Scratch scratch;

  private Sweep(Climb.Step step, boolean forward, long bound, Scratch scratch) {
    this.cell = step.rows();
    this.forward = forward;
    this.narrow = cell.narrowTimes(forward);
    this.wide = narrow.length > 0 ? NONE : cell.times(forward).wide();
    this.labels = step.labels();
    this.bound = bound;
    this.scratch = scratch;
  }

  /** Follows the arcs of every vertex whose label is below a bound. */
  static void run(Climb.Step step, boolean forward, long bound, Scratch scratch) {
    var sweep = new Sweep(step, forward, bound, scratch);
    Ascent ascent = step.ascent();
    if (ascent == null) {
      sweep.from(step.lowestSeed());
    } else {
      sweep.along(ascent);
    }
  }

  private void from(int lowest) {
    int vertex = lowest;
    while (vertex < cell.own) {
      int end = vertex + 1;
      if (labels[vertex] < bound) {
        end = cell.groupEnd(vertex, cell.own);
        int start = cell.start[vertex];
        int count = cell.start[vertex + 1] - start;
        group(vertex, end - vertex, start, count, cell.heads, cell.headAt[vertex]);
      }
      vertex = end;
    }
  }

  private void along(Ascent ascent) {
    int[] plan = ascent.plan;
    for (int at = ascent.width; at < plan.length; at += Ascent.HEADER + plan[at + 3]) {
      group(plan[at], plan[at + 1], plan[at + 2], plan[at + 3], plan, at + Ascent.HEADER);
    }
  }

  /** The last four arguments are those of the group's first row. */
  private void group(int first, int rows, int start, int count, int[] heads, int firstHead) {
    int at = start;
    for (int row = 0; row < rows; at += count - row++) {
      int vertex = first + row;
      int left = rows - row;
      int size = count - row;
      int head = firstHead + row;
      if (labels[vertex] >= bound) {
        continue;
      }
      if (IN_VECTORS && left >= FEWEST_VECTOR_ROWS && at >= VectorSweep.LANES) {
        long[] lined = scratch.row(size + VectorSweep.LANES);
        VectorSweep.run(narrow, wide, vertex, left, at, size, heads, head, labels, bound, lined);
        return;
      }
      if (!IN_VECTORS && left > 1 && size > Times.LONG_ROW) {
        int done = Math.min(left, size - Times.LONG_ROW + 1) / 2 * 2;
        block(vertex, done);
        group(
            vertex + done, left - done, cell.start[vertex + done], size - done, heads, head + done);
        return;
      }
      relax(at, size, labels[vertex], heads, head);
    }
  }

  private void relax(int start, int count, long label, int[] heads, int firstHead) {
    if (narrow.length == 0) {
      cell.times(forward).relax(start, count, label, heads, firstHead, labels);
      return;
    }
    for (int j = 0; j < count; j++) {
      int head = heads[firstHead + j];
      labels[head] = Math.min(labels[head], label + (narrow[start + j] & Times.NEVER));
    }
  }

  /**
   * Follows the arcs of an even number of vertices in one group. Their heads' labels are first
   * lined up as the rows are, which lets the rows be added in as vectors.
   */
  private void block(int first, int rows) {
    Shape.Arcs arcs = cell.shape.arcs();
    Times times = cell.times(forward);
    int[] heads = arcs.heads();
    int firstHead = arcs.headAt()[first];
    int count = arcs.count(first);
    long[] lined = scratch.row(count);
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
