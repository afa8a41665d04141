package meridian.index.search;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import meridian.index.CellRows;
import meridian.index.Tables;
import meridian.rules.Names;
import meridian.rules.Times;

/**
 * A cell that has some of a table's targets in its subtree. In the order of their cells those are
 * one range, which ends with the targets of this cell itself.
 *
 * <p>It may keep a matrix of the costs between its boundary and them. A route from outside passes
 * the boundary, so one product with that matrix then stands for settling the whole subtree.
 */
final class TargetCell {
  /** Rough costs, where following one arc on the way down costs 1. */
  private static final double CELL_WORK = 100;

  private static final double VERTEX_WORK = 8;
  private static final double MATRIX_ROW_WORK = 6;
  private static final double MATRIX_ENTRY_WORK = 0.3;

  /** A climb follows only this part of a cell's arcs. */
  private static final double CLIMBED_SHARE = 0.25;

  private static final int ARRAY_BYTES = 24;
  private static final long[][] NO_MATRIX = {};

  final CellRows rows;

  /** Which of its parent's children it is. */
  final int child;

  final int first;
  final int firstOwn;
  final int end;
  final List<TargetCell> children = new ArrayList<>();

  /** Its own vertices that a route down to one of its targets may pass, descending. */
  final int[] passed;

  /** A row for each vertex of the boundary, with an entry for each target. */
  long[][] matrix = NO_MATRIX;

  private final double settlingWork;
  private final double climbingWork;

  /** The targets are in the order of their cells, and those from {@code first} on are left. */
  TargetCell(Tables tables, long cell, int child, List<Terminal> targets, long[] cells, int first) {
    this.rows = tables.cell(cell);
    this.child = child;
    this.first = first;
    var wanted = new LongArrayList();
    int next = first;
    for (; next < cells.length && cells[next] < cell; next++) {
      if (wanted.isEmpty() || cells[next] > wanted.get(wanted.size() - 1)) {
        wanted.add(rows.childCells[childAbove(cells[next])]);
      }
    }
    firstOwn = next;
    while (next < cells.length && cells[next] == cell) {
      next++;
    }
    end = next;
    double settling = CELL_WORK + rows.size;
    double climbing =
        CLIMBED_SHARE * (CELL_WORK + VERTEX_WORK * rows.size + rows.arcCount) * size();
    for (long below : wanted.toArray()) {
      if (tables.cellAtHand(below) == null) {
        tables.prefetchCells(wanted.toArray());
      }
      int from = children.isEmpty() ? first : children.getLast().end;
      children.add(new TargetCell(tables, below, childAbove(below), targets, cells, from));
      settling += Math.min(children.getLast().settlingWork, children.getLast().productWork());
      climbing += children.getLast().climbingWork;
    }
    passed = rows.open ? new int[0] : verticesAbove(targets);
    for (int vertex : passed) {
      settling += VERTEX_WORK + rows.start[vertex + 1] - rows.start[vertex];
    }
    settlingWork = settling;
    climbingWork = climbing;
  }

  private int[] verticesAbove(List<Terminal> targets) {
    boolean[] isPassed = new boolean[rows.size];
    for (TargetCell below : children) {
      for (int i = rows.childStart[below.child]; i < rows.childStart[below.child + 1]; i++) {
        isPassed[rows.childVertices[i]] = true;
      }
    }
    for (int target = firstOwn; target < end; target++) {
      for (int vertex : targets.get(target).locals(rows)) {
        isPassed[vertex] = true;
      }
    }
    var found = new IntArrayList(rows.own);
    for (int vertex = 0; vertex < rows.own; vertex++) {
      if (isPassed[vertex]) {
        found.add(vertex);
        int count = rows.start[vertex + 1] - rows.start[vertex];
        boolean sharesHeads = vertex > 0 && rows.joined[vertex] && isPassed[vertex - 1];
        for (int j = 0; j < count && !sharesHeads; j++) {
          isPassed[rows.heads[rows.headAt[vertex] + j]] = true;
        }
      }
    }
    return found.reverse().toArray();
  }

  private int childAbove(long cell) {
    int found = Arrays.binarySearch(rows.childCells, cell);
    return found >= 0 ? found : ~found;
  }

  int size() {
    return end - first;
  }

  /** Without the sources of sets of origins, which no route passes. */
  int boundarySize() {
    return rows.real - rows.own;
  }

  boolean hasMatrix() {
    return matrix.length > 0;
  }

  private double productWork() {
    return rows.open
        ? Double.POSITIVE_INFINITY
        : boundarySize() * (MATRIX_ROW_WORK + MATRIX_ENTRY_WORK * size());
  }

  /** What matrices for all the subtree's cells up to a level would take. */
  long matrixBytes(int topLevel) {
    long own = boundarySize() * (ARRAY_BYTES + (long) Long.BYTES * size());
    return (rows.open || Names.level(rows.cell) > topLevel ? 0 : own)
        + children.stream().mapToLong(below -> below.matrixBytes(topLevel)).sum();
  }

  /**
   * Gives an empty matrix to each cell up to a level for which one saves work.
   *
   * @param visitors how many sources settle its parent
   * @param sourceCells the cells of the sources in its parent's subtree
   * @param isClimbed whether its targets climb through it anyway, for a matrix further up
   */
  void planMatrices(int topLevel, int visitors, long[] sourceCells, boolean isClimbed) {
    long[] inside = Arrays.stream(sourceCells).filter(rows.shape.site()::spans).toArray();
    double saved = (visitors - inside.length) * (settlingWork - productWork());
    if (Names.level(rows.cell) <= topLevel && saved > (isClimbed ? 0 : climbingWork)) {
      matrix = new long[boundarySize()][size()];
      Arrays.stream(matrix).forEach(row -> Arrays.fill(row, Times.NEVER));
    }
    for (TargetCell below : children) {
      below.planMatrices(
          topLevel, hasMatrix() ? inside.length : visitors, inside, isClimbed || hasMatrix());
    }
  }

  /**
   * Fills the subtree's matrices, with one climb from each target.
   *
   * @param above the cells from its parent up to the highest that has a matrix
   */
  void fillMatrices(List<TargetCell> above, IntFunction<Climb> climbs) {
    List<TargetCell> chain = new ArrayList<>(above);
    if (hasMatrix() || !above.isEmpty()) {
      chain.addFirst(this);
    }
    children.forEach(below -> below.fillMatrices(chain, climbs));
    for (int target = firstOwn; target < end && !chain.isEmpty(); target++) {
      Climb climb = climbs.apply(target);
      for (int i = 0; i < chain.size() && (i == 0 || climb.ascend(Times.NEVER)); i++) {
        climb.sweep(Times.NEVER);
        chain.get(i).enter(target, climb.top().labels());
      }
    }
  }

  private void enter(int target, long[] labels) {
    for (int position = 0; position < matrix.length; position++) {
      matrix[position][target - first] = labels[rows.own + position];
    }
  }
}
