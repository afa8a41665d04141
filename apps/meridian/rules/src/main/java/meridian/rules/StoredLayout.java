package meridian.rules;

import blackboard.api.ReadOnlyInts;

/**
 * Where a wide cell's stored arrays have the times of each tile. An own vertex's row has its arcs,
 * and a boundary vertex's has its entries of the clique.
 *
 * @param tails for each group of {@link Shape.Arcs joined} rows and each strip, how many of its
 *     arcs lead to that strip or a later one
 * @param tailsAt where each own vertex's group has those
 */
record StoredLayout(
    TileGrid grid,
    int real,
    ReadOnlyInts start,
    ReadOnlyInts headAt,
    ReadOnlyInts heads,
    ReadOnlyInts tails,
    ReadOnlyInts tailsAt) {

  static StoredLayout of(Shape shape, TileGrid grid) {
    Shape.Arcs arcs = shape.arcs();
    int width = grid.strips() + 1;
    int[] tailsAt = new int[shape.own()];
    int groups = 0;
    for (int v = 0; v < tailsAt.length; v++) {
      tailsAt[v] = v > 0 && arcs.joined()[v] ? tailsAt[v - 1] : groups++ * width;
    }
    int[] tails = new int[groups * width];
    for (int v = 0; v < tailsAt.length; v = arcs.groupEnd(v, tailsAt.length)) {
      for (int j = arcs.headAt()[v], end = j + arcs.count(v); j < end; j++) {
        tails[tailsAt[v] + grid.strip(arcs.heads()[j])]++;
      }
      for (int strip = width - 2; strip >= 0; strip--) {
        tails[tailsAt[v] + strip] += tails[tailsAt[v] + strip + 1];
      }
    }
    return new StoredLayout(
        grid,
        shape.real(),
        ReadOnlyInts.of(arcs.start()),
        ReadOnlyInts.of(arcs.headAt()),
        ReadOnlyInts.of(arcs.heads()),
        ReadOnlyInts.of(tails),
        ReadOnlyInts.of(tailsAt));
  }

  /** Where a vertex's row has its first time to a strip or a later one, or else where it ends. */
  int index(int vertex, int strip) {
    int own = grid.own();
    if (vertex >= own) {
      return (vertex - own) * (real - own) + Math.min(grid.first(strip), real) - own;
    }
    return Math.max(
        start.get(vertex), start.get(vertex + 1) - tails.get(tailsAt.get(vertex) + strip));
  }

  int rowEnd(int vertex) {
    return index(vertex, grid.strips());
  }

  /** The vertex to which a time of a row leads. */
  int column(int vertex, int index) {
    int own = grid.own();
    return vertex < own
        ? heads.get(headAt.get(vertex) + index - start.get(vertex))
        : own + index - (vertex - own) * (real - own);
  }

  /** Whether some of a row's times lead to vertices that follow one another. */
  boolean isGapless(int vertex, int first, int end) {
    return end - first == TileGrid.SIDE
        || column(vertex, end - 1) - column(vertex, first) == end - 1 - first;
  }

  int lane(int vertex, int first, int end) {
    return end - first == TileGrid.SIDE ? 0 : grid.lane(column(vertex, first));
  }
}
