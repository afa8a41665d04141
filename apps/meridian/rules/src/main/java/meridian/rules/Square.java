package meridian.rules;

import blackboard.api.Vectors;

/**
 * The times between all of a cell's vertices from some one on, as a full matrix. That takes more
 * steps than following the arcs, but they run as vectors, and one call makes them all
 * (journal/repairs-in-a-square.md).
 *
 * <p>It is exact while the edges, the children's entries and the arcs stay below 2^30, since the
 * sum of two is then finite. Otherwise it gives up, having changed nothing.
 */
final class Square {
  private static final int NEVER = Integer.MAX_VALUE;

  /** It pays if one row in so many is stale at the start, since each makes others stale. */
  private static final int STALE_SHARE = 128;

  /** The matrix may have this many elements for each time that the cell stores, and some more. */
  private static final int MAX_SPREAD = 12;

  private static final int SMALL_ELEMENTS = 1 << 14;
  private static final int SOURCE_ELEMENTS = 1 << 19;

  /** Rows of a multiple of this would compete for a few sets of the cache. */
  private static final int AWKWARD_SIDE = 128;

  private final Worksheet sheet;
  private final Shape shape;
  private final Room room;
  private final int first;
  private final int side;
  private final int[] times;

  /** Whether a cell has children, and enough arcs to be held as a matrix. */
  static boolean fits(Shape shape) {
    long size = shape.vertices().length;
    return shape.children().cells().length > 0
        && size * size <= mostElements(shape.real(), 2L * shape.arcCount() + shape.cliqueSize());
  }

  /**
   * For a cell with so many vertices that are not sources, and so many times. No route ends at a
   * source, so many of those would fill the matrix, and the heap, with columns of nothing.
   */
  static long mostElements(long real, long times) {
    return Math.min(MAX_SPREAD * times + SMALL_ELEMENTS, 2 * real * real + SOURCE_ELEMENTS);
  }

  static boolean suits(Shape shape, boolean[] stale) {
    int count = 0;
    for (boolean row : stale) {
      count += row ? 1 : 0;
    }
    return fits(shape) && count * STALE_SHARE >= stale.length;
  }

  Square(Worksheet sheet, Room room, int first) {
    this.sheet = sheet;
    this.room = room;
    this.first = first;
    shape = sheet.shape;
    int vertices = shape.vertices().length - first;
    side = vertices % AWKWARD_SIDE == 0 ? vertices + 1 : vertices;
    times = room.filled(side * side, NEVER);
  }

  private int place(int from, int to) {
    return (from - first) * side + to - first;
  }

  /** Returns whether it could. The arcs of earlier vertices must be up to date. */
  boolean run() {
    int bitsSeen = 0;
    for (int slot = 0, end = 2 * shape.edges().heads().length; slot < end; slot++) {
      bitsSeen |= sheet.edges[slot] + 1;
    }
    enterEdges();
    enterEarlier();
    for (int child = 0; child < shape.children().cells().length; child++) {
      Times clique = sheet.child(child);
      if (!clique.isNarrow()) {
        return false;
      }
      bitsSeen |= enterChild(child, clique.narrow());
    }
    if (bitsSeen >>> 30 != 0) {
      return false;
    }
    Vectors.minPlusEliminate(times, side, shape.own() - first);
    int[] up = room.filled(shape.arcCount(), 0);
    int[] down = room.filled(shape.arcCount(), 0);
    gatherArcs(up, down);
    return sheet.adopt(up, down, clique(), NEVER);
  }

  private void enterEdges() {
    int[] start = shape.edges().start();
    int[] heads = shape.edges().heads();
    for (int v = first; v < shape.real(); v++) {
      for (int p = start[v], end = start[v + 1]; p != end; p++) {
        times[place(v, heads[p])] = sheet.edges[2 * p] & NEVER;
        times[place(heads[p], v)] = sheet.edges[2 * p + 1] & NEVER;
      }
    }
  }

  /** Offers each earlier vertex as the middle between each two of its heads that are here. */
  private void enterEarlier() {
    Shape.Arcs arcs = shape.arcs();
    int[] heads = arcs.heads();
    int[] up = sheet.up.narrow();
    int[] down = sheet.down.narrow();
    for (int v = 0; v < first; v++) {
      int toHead = arcs.headAt()[v] - arcs.start()[v];
      int last = arcs.start()[v + 1] - 1;
      for (int i = last - 1; i >= arcs.start()[v] && heads[toHead + i] >= first; i--) {
        int row = place(heads[toHead + i], 0);
        int column = place(0, heads[toHead + i]);
        long fromLow = down[i] & NEVER;
        long toLow = up[i] & NEVER;
        for (int j = last; j != i; j--) {
          int high = heads[toHead + j];
          int there = (int) Math.min(times[row + high], fromLow + (up[j] & NEVER));
          int back = (int) Math.min(times[column + high * side], (down[j] & NEVER) + toLow);
          times[row + high] = there;
          times[column + high * side] = back;
        }
      }
    }
  }

  /** Returns all its entries, each plus one, joined. */
  private int enterChild(int child, int[] clique) {
    Shape.Children children = shape.children();
    int[] vertices = children.vertices();
    int start = children.start()[child];
    int columns = children.real()[child];
    int last = children.size(child) - 1;
    int[] all = times;
    // Four rows at a time, since some processors hold up loads until earlier stores have addresses.
    for (int i = 0; i <= last; i += 4) {
      int i1 = Math.min(i + 1, last);
      int i2 = Math.min(i + 2, last);
      int i3 = Math.min(i + 3, last);
      int row0 = vertices[start + i] * side;
      int row1 = vertices[start + i1] * side;
      int row2 = vertices[start + i2] * side;
      int row3 = vertices[start + i3] * side;
      for (int j = 0; j != columns; j++) {
        int to = vertices[start + j];
        int time0 = Math.min(all[row0 + to], clique[i * columns + j] & NEVER);
        int time1 = Math.min(all[row1 + to], clique[i1 * columns + j] & NEVER);
        int time2 = Math.min(all[row2 + to], clique[i2 * columns + j] & NEVER);
        int time3 = Math.min(all[row3 + to], clique[i3 * columns + j] & NEVER);
        all[row0 + to] = time0;
        all[row1 + to] = time1;
        all[row2 + to] = time2;
        all[row3 + to] = time3;
      }
    }
    int seen = 0;
    for (int i = 0, end = (last + 1) * columns; i < end; i++) {
      seen |= clique[i] + 1;
    }
    return seen;
  }

  private void gatherArcs(int[] up, int[] down) {
    Shape.Arcs arcs = shape.arcs();
    System.arraycopy(sheet.up.narrow(), 0, up, 0, arcs.start()[first]);
    System.arraycopy(sheet.down.narrow(), 0, down, 0, arcs.start()[first]);
    int[] heads = arcs.heads();
    for (int v = first; v < shape.own(); v++) {
      int toHead = arcs.headAt()[v] - arcs.start()[v];
      int row = place(v, 0);
      int column = place(0, v);
      for (int arc = arcs.start()[v], end = arcs.start()[v + 1]; arc != end; arc++) {
        int head = heads[toHead + arc];
        up[arc] = times[row + head];
        down[arc] = times[column + head * side];
      }
    }
  }

  private int[] clique() {
    int[] clique = room.filled(shape.cliqueSize(), 0);
    int own = shape.own();
    int columns = shape.real() - own;
    for (int row = own; row < shape.vertices().length; row++) {
      times[place(row, row)] = NEVER;
      System.arraycopy(times, place(row, own), clique, (row - own) * columns, columns);
    }
    return clique;
  }
}
