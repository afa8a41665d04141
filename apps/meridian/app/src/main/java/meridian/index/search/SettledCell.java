package meridian.index.search;

import java.util.Objects;
import meridian.index.CellRows;
import meridian.rules.Times;
import org.jspecify.annotations.Nullable;

/**
 * The costs of the best routes between one place and all the vertices of a cell. Those of the root
 * follow from the place's {@link Spread}, and each child's from its parent's, in one pass from its
 * boundary down. The next cell of the same level takes over its array.
 */
public final class SettledCell {
  public final CellRows rows;

  /** It may go on past the cell's vertices. */
  public final long[] costs;

  private final boolean forward;
  private final Scratch scratch;

  /** Null if the place is a vertex of the boundary of the first cell that was settled. */
  private final @Nullable Upward upward;

  private final @Nullable SettledCell parent;
  private final int child;
  private double @Nullable [] metres;

  private SettledCell(
      CellRows rows,
      boolean forward,
      Scratch scratch,
      @Nullable Upward upward,
      @Nullable SettledCell parent,
      int child) {
    this.rows = rows;
    this.forward = forward;
    this.scratch = scratch;
    this.upward = upward;
    this.parent = parent;
    this.child = child;
    long[] climbed = upward == null ? null : upward.labels(rows);
    costs = rows.open ? Objects.requireNonNull(climbed) : scratch.unreached(rows);
    if (climbed != null && !rows.open) {
      System.arraycopy(climbed, 0, costs, 0, rows.size);
    }
  }

  static SettledCell root(CellRows rows, Upward upward, boolean forward, Scratch scratch) {
    return root(rows, null, upward, forward, scratch);
  }

  /** As {@link #settle} says, it can leave out the vertices that are not wanted. */
  static SettledCell root(
      CellRows rows, int @Nullable [] wanted, Upward upward, boolean forward, Scratch scratch) {
    return new SettledCell(rows, forward, scratch, upward, null, -1).settle(wanted);
  }

  /** For the routes that join one vertex of a closed cell's boundary to its subtree, within it. */
  static SettledCell fromBoundary(
      CellRows rows, int[] wanted, int position, boolean forward, Scratch scratch) {
    var cell = new SettledCell(rows, forward, scratch, null, null, -1);
    cell.costs[rows.own + position] = 0;
    return cell.settle(wanted);
  }

  /** Settles one of its children, given that one's rows. */
  SettledCell enter(int which, CellRows below) {
    return enter(which, below, null);
  }

  SettledCell enter(int which, CellRows below, int @Nullable [] wanted) {
    var cell = new SettledCell(below, forward, scratch, upward, this, which);
    for (int vertex = below.own; vertex < below.size && !below.open; vertex++) {
      cell.costs[vertex] = costs[onBoundary(which, vertex - below.own)];
    }
    return cell.settle(wanted);
  }

  /** The vertex that stands at a position of a child's boundary. */
  int onBoundary(int which, int position) {
    return rows.childVertices[rows.childStart[which] + position];
  }

  /**
   * The rows of a group share their heads, whose costs are lined up once as those rows are.
   *
   * @param wanted the cell's own vertices that get their costs, descending, with every one that
   *     their arcs lead to; null for all
   */
  private SettledCell settle(int @Nullable [] wanted) {
    if (rows.open) {
      return this;
    }
    int[] narrow = rows.narrowTimes(!forward);
    long[] wide = rows.times(!forward).wide();
    int end = rows.size;
    long[] lined = scratch.row(end);
    for (int i = 0, all = wanted == null ? rows.own : wanted.length; i < all; i++) {
      int vertex = wanted == null ? rows.own - 1 - i : wanted[i];
      int first = rows.start[vertex];
      int count = rows.start[vertex + 1] - first;
      boolean joined = vertex + 1 < rows.own && rows.joined[vertex + 1];
      for (int j = (joined ? Math.min(1, count) : count) - 1; j >= 0; j--) {
        lined[end - count + j] = costs[rows.heads[rows.headAt[vertex] + j]];
      }
      long least =
          narrow.length > 0
              ? leastSum(lined, end - count, narrow, first, count)
              : leastSum(lined, end - count, wide, first, count);
      costs[vertex] = Math.min(costs[vertex], least);
    }
    return this;
  }

  private static long leastSum(long[] costs, int firstCost, int[] times, int first, int count) {
    long least = Times.NEVER;
    for (int j = 0; j < count; j++) {
      least = Math.min(least, costs[firstCost + j] + (times[first + j] & Times.NEVER));
    }
    return least;
  }

  private static long leastSum(long[] costs, int firstCost, long[] times, int first, int count) {
    long least = Times.NEVER;
    for (int j = 0; j < count; j++) {
      least = Math.min(least, costs[firstCost + j] + times[first + j]);
    }
    return least;
  }

  /**
   * The length of the best route between the place and a vertex, which must have one. It needs a
   * {@link Spread}.
   */
  double metres(int vertex, Measuring measuring) {
    if (metres == null) {
      metres = Spread.unknownLengths(rows.size);
    }
    if (Double.isNaN(metres[vertex])) {
      metres[vertex] = measure(vertex, measuring);
    }
    return metres[vertex];
  }

  private double measure(int vertex, Measuring measuring) {
    long[] climbed = upward == null ? null : upward.labels(rows);
    if (upward instanceof Spread spread && climbed != null && climbed[vertex] == costs[vertex]) {
      return spread.metres(rows, vertex, measuring);
    }
    if (vertex >= rows.own) {
      return parent == null
          ? 0
          : parent.metres(parent.onBoundary(child, vertex - rows.own), measuring);
    }
    Times times = rows.times(!forward);
    int arc = rows.start[vertex];
    int headOffset = rows.headAt[vertex] - arc;
    while (costs[rows.heads[headOffset + arc]] + times.get(arc) != costs[vertex]) {
      arc++;
    }
    int head = rows.heads[headOffset + arc];
    return metres(head, measuring)
        + measuring.metres(rows, forward ? head : vertex, forward ? vertex : head, times.get(arc));
  }
}
