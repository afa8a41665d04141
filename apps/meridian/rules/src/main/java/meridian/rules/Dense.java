package meridian.rules;

import blackboard.api.Vectors;

/**
 * Eliminates a whole cell in dense matrices of ints. It takes two or three times the steps of an
 * {@link Elimination}, but none goes through an index, so they run as vectors.
 *
 * <p>One array holds three parts. Each own vertex has a row of times to all later vertices, and
 * another of times back from them. Each boundary vertex has its row of the clique.
 *
 * <p>It is exact while the edges, the children's entries and the arcs stay below 2^30, since the
 * sum of two is then finite. Otherwise it gives up, having changed nothing.
 */
final class Dense {
  private static final int NEVER = Integer.MAX_VALUE;

  /** Rows are padded, so that a sweep can always take whole vectors. */
  private static final int LANES = 16;

  /** It pays if one row in so many is stale at the start, since each makes others stale. */
  private static final int STALE_SHARE = 16;

  /** The matrices may have this many elements for each time that the cell stores. */
  private static final int MAX_SPREAD = 12;

  private final Worksheet sheet;
  private final Shape shape;
  private final Shape.Arcs arcs;
  private final int size;
  private final int own;
  private final int real;

  /** The time from v to w is at {@code rowAt[v] + w}, unless w is own and before v. */
  private final int[] rowAt;

  /** Then it is at {@code back + rowAt[w] + v}. */
  private final int back;

  private final int[] times;

  /** The rows beneath the one that is being built, and what goes to {@link Vectors#minPlus}. */
  private final int[] lower;

  private final int[] starts;
  private final int[] addends;

  /** Every time that will be a term of a sum, plus one, is joined into this. */
  private int bitsSeen;

  static boolean suits(Shape shape, boolean[] stale) {
    long size = stale.length;
    if (shape.children().cells().length == 0
        || size * size > MAX_SPREAD * (2L * shape.arcCount() + shape.cliqueSize())) {
      return false;
    }
    int count = 0;
    for (boolean row : stale) {
      count += row ? 1 : 0;
    }
    return count * STALE_SHARE >= size;
  }

  Dense(Worksheet sheet, Room room) {
    this.sheet = sheet;
    shape = sheet.shape;
    arcs = shape.arcs();
    size = shape.vertices().length;
    own = shape.own();
    real = shape.real();
    rowAt = new int[size];
    int end = 0;
    for (int v = 0; v < own; v++) {
      rowAt[v] = end - v;
      end += size - v + LANES;
    }
    back = end;
    end += back;
    for (int v = own; v < size; v++) {
      rowAt[v] = end - own;
      end += size - own + LANES;
    }
    times = room.filled(end, NEVER);
    lower = new int[own];
    starts = new int[own];
    addends = new int[own];
  }

  /** Returns whether it could. */
  boolean run() {
    enterEdges();
    for (int child = 0; child < shape.children().cells().length; child++) {
      Times clique = sheet.child(child);
      if (!clique.isNarrow()) {
        return false;
      }
      enterChild(child, clique.narrow());
    }
    for (int row = 0; row < size; row++) {
      int count = findLower(row);
      if (row < own) {
        sweep(row, count, rowAt[row], row + 1, size, back, 0);
        sweep(row, count, back + rowAt[row], row + 1, size, 0, back);
      } else {
        sweep(row, count, rowAt[row], own, real, back, 0);
      }
    }
    if (bitsSeen >>> 30 != 0 || hasLongArc()) {
      return false;
    }
    for (int row = 0; row < own; row++) {
      storeArcs(row, rowAt[row], sheet.up.narrow(), sheet.changedUp);
      storeArcs(row, back + rowAt[row], sheet.down.narrow(), sheet.changedDown);
    }
    for (int row = own; row < size; row++) {
      storeEntries(row);
    }
    return true;
  }

  private int place(int from, int to) {
    return to < Math.min(from, own) ? back + rowAt[to] + from : rowAt[from] + to;
  }

  private void enterEdges() {
    Shape.Edges pairs = shape.edges();
    int[] edges = sheet.edges;
    for (int v = 0; v < real; v++) {
      for (int p = pairs.start()[v]; p < pairs.start()[v + 1]; p++) {
        times[place(v, pairs.heads()[p])] = edges[2 * p] & NEVER;
        times[place(pairs.heads()[p], v)] = edges[2 * p + 1] & NEVER;
        bitsSeen |= (edges[2 * p] + 1) | (edges[2 * p + 1] + 1);
      }
    }
  }

  private void enterChild(int child, int[] clique) {
    Shape.Children children = shape.children();
    int first = children.start()[child];
    int columns = children.real()[child];
    for (int row = 0, rows = children.size(child); row < rows; row++) {
      int from = children.vertices()[first + row];
      enterRow(from, clique, row * columns, children.vertices(), first, columns);
    }
  }

  private void enterRow(int from, int[] clique, int entry, int[] heads, int first, int columns) {
    int ahead = rowAt[from];
    int behind = back + from;
    int limit = Math.min(from, own);
    int seen = 0;
    for (int j = 0; j < columns; j++) {
      int to = heads[first + j];
      // As place(), but the order of a child's vertices would defeat a branch.
      int isBehind = (to - limit) >> 31;
      int at = ((behind + rowAt[to]) & isBehind) | ((ahead + to) & ~isBehind);
      int time = clique[entry + j];
      seen |= time + 1;
      times[at] = Math.min(times[at], time & NEVER);
    }
    bitsSeen |= seen;
  }

  /** Lists the rows of the own vertices that have an arc to a vertex, and counts them. */
  private int findLower(int row) {
    int count = 0;
    int limit = Math.min(row, own);
    boolean[] joined = arcs.joined();
    for (int i = arcs.belowStart()[row]; i < arcs.belowStart()[row + 1]; i++) {
      int vertex = arcs.below()[i];
      do {
        lower[count++] = rowAt[vertex++];
      } while (vertex < limit && joined[vertex]);
    }
    return count;
  }

  /**
   * Tries each lower vertex as the middle of a route between a row's vertex and some columns. The
   * legs at the row's end are in the part that starts at {@code near}, and the others at {@code
   * far}.
   */
  private void sweep(int row, int count, int rowStart, int from, int to, int near, int far) {
    if (count == 0 || from == to) {
      return;
    }
    for (int i = 0; i < count; i++) {
      addends[i] = times[near + lower[i] + row];
      starts[i] = far + lower[i] + from;
    }
    int columns = Math.max(to - from, LANES);
    Vectors.minPlus(times, rowStart + from, columns, times, starts, addends, count);
  }

  private boolean hasLongArc() {
    int seen = 0;
    for (int i = 0, end = 2 * back; i < end; i++) {
      seen |= times[i] + 1;
    }
    return (seen & 1 << 30) != 0;
  }

  private void storeArcs(int row, int rowStart, int[] stored, Marks changed) {
    int[] heads = arcs.heads();
    int toHead = arcs.headAt()[row] - arcs.start()[row];
    for (int arc = arcs.start()[row], end = arcs.start()[row + 1]; arc < end; arc++) {
      changed.store(stored, arc, narrow(times[rowStart + heads[toHead + arc]]));
    }
  }

  private void storeEntries(int row) {
    int[] clique = sheet.clique.narrow();
    int columns = real - own;
    int first = (row - own) * columns;
    int rowStart = rowAt[row] + own;
    times[rowAt[row] + row] = NEVER;
    for (int j = 0; j < columns; j++) {
      sheet.changedEntries.store(clique, first + j, narrow(times[rowStart + j]));
    }
  }

  /** {@link Times} has -1 for never. */
  private static int narrow(int time) {
    return time | (time + 1) >> 31;
  }
}
