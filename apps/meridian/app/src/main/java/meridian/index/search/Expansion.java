package meridian.index.search;

import meridian.index.CellRows;
import meridian.index.Tables;
import meridian.rules.Shape;
import meridian.rules.Times;
import meridian.rules.Weights;

/**
 * Turns hops into the graph's own edges. Nothing records how an arc got its time, since that would
 * double what traffic rewrites: an edge, a lower triangle or a child with just that time is looked
 * for instead.
 */
abstract class Expansion {
  final Tables tables;
  private final Scratch scratch;

  Expansion(Tables tables) {
    this.tables = tables;
    scratch = Scratch.forward(tables);
  }

  /** Is told of each edge, in the order of travel, by its ends' numbers in a cell. */
  abstract void edge(Shape shape, int from, int to, long time);

  /** Finds the edges of a hop, which this cell must have. */
  void expand(Shape shape, Weights weights, int from, int to, long time) {
    if (!tryExpand(shape, weights, from, to, time) && !leaveToOthers()) {
      throw new IllegalStateException(
          "cell %d has no route of %d from its vertex %d to %d"
              .formatted(shape.cell(), time, from, to));
    }
  }

  /**
   * Is asked when no cell at hand has a hop, and says whether its edges will come from elsewhere.
   */
  boolean leaveToOthers() {
    return false;
  }

  /** Finds the edges of a route with this time, if this subtree has one. */
  private boolean tryExpand(Shape shape, Weights weights, int from, int to, long time) {
    int slot = shape.edges().slot(from, to);
    if (slot >= 0 && Times.ofEdge(weights.edges()[slot]) == time) {
      edge(shape, from, to, time);
      return true;
    }
    // Among free routes the lowest has no loops, which could otherwise multiply at every level.
    return time == 0
        ? inChild(shape, from, to, time) || byTriangle(shape, weights, from, to, time)
        : byTriangle(shape, weights, from, to, time) || inChild(shape, from, to, time);
  }

  private boolean byTriangle(Shape shape, Weights weights, int from, int to, long time) {
    if (shape.open()) {
      return false;
    }
    Shape.Arcs arcs = shape.arcs();
    int[] below = arcs.below();
    int i = arcs.belowStart()[from];
    int j = arcs.belowStart()[to];
    while (i < arcs.belowStart()[from + 1] && j < arcs.belowStart()[to + 1]) {
      int group = below[i];
      int other = below[j];
      if (group == other && viaGroup(shape, weights, group, from, to, time)) {
        return true;
      }
      i += group <= other ? 1 : 0;
      j += other <= group ? 1 : 0;
    }
    return false;
  }

  private boolean viaGroup(Shape shape, Weights weights, int group, int from, int to, long time) {
    Shape.Arcs arcs = shape.arcs();
    int first = arcs.fromEnd(group, from);
    int second = arcs.fromEnd(group, to);
    Times down = weights.down();
    Times up = weights.up();
    for (int middle = group, end = arcs.groupEnd(group, Math.min(from, to));
        middle < end;
        middle++) {
      int rowEnd = arcs.start()[middle + 1];
      long before = down.get(rowEnd - first);
      if (before <= time && before + up.get(rowEnd - second) == time) {
        expand(shape, weights, from, middle, before);
        expand(shape, weights, middle, to, time - before);
        return true;
      }
    }
    return false;
  }

  private boolean inChild(Shape shape, int from, int to, long time) {
    long[] children = shape.children().cells();
    for (int child = 0; child < children.length; child++) {
      int first = positionIn(shape.children(), child, from);
      int second = first < 0 ? -1 : positionIn(shape.children(), child, to);
      if (second >= 0 && tryBelow(children[child], first, second, time)) {
        return true;
      }
    }
    return false;
  }

  /** A binary search would have to wait for the name of each vertex that it passes. */
  private static int positionIn(Shape.Children children, int child, int vertex) {
    int first = children.start()[child];
    for (int i = first, end = children.start()[child + 1]; i < end; i++) {
      if (children.vertices()[i] == vertex) {
        return i - first;
      }
    }
    return -1;
  }

  /** Finds the edges of a route with this time between two of a cell's boundary, if it has one. */
  boolean tryBelow(long cell, int first, int second, long time) {
    CellRows rows = tables.cell(cell);
    Shape below = rows.shape;
    Weights weights = rows.weights;
    scratch.touched = Touch.forPath(below, weights);
    return tryExpand(below, weights, below.own() + first, below.own() + second, time);
  }
}
