package meridian.rules;

import java.util.Arrays;
import java.util.BitSet;

/**
 * Chooses the order in which a cell eliminates its own vertices, fewest neighbours first, and finds
 * the arcs that this makes. It gives up on a cell whose task or tuples would be too large.
 */
final class Order {
  static final int MAX_VERTICES = 4096;

  /** At 16 bytes each when times are wide, this many arcs fill half of the largest tuple. */
  private static final long MAX_ARCS = 1 << 20;

  /** About 15 ms of work for a {@link Square}. */
  static final long MAX_TRIANGLES = 150_000_000;

  /** A closed cell that new edges widen may grow to this, since opening it slows lookups. */
  static final long MAX_TRIANGLES_ONCE_CLOSED = 500_000_000;

  /** A cell that may have a wider boundary is one of the few at the top of a large graph. */
  private static final int USUAL_WIDEST_BOUNDARY = 1000;

  /** The limits of such a cell. Its tuples still fit when times are wide. */
  private static final long MAX_TOP_ARCS = 1_500_000;

  private static final long MAX_TOP_ENTRIES = 4_000_000;
  private static final long MAX_TOP_TRIANGLES = 1_500_000_000;

  /** A clique may have this many entries for each edge or entry that it stands for. */
  private static final long MAX_GROWTH = 64;

  /** A clique of up to this many vertices is worth having whatever it stands for. */
  private static final int SMALL_BOUNDARY = 128;

  private final int own;
  private final int real;
  private final int size;
  private final long maxTriangles;
  private final int[] ranks;

  /** Each own vertex's neighbours; once it is eliminated, those that it had then. */
  private final BitSet[] neighbours;

  Order(int own, int real, int size, long maxTriangles) {
    this.maxTriangles = maxTriangles;
    this.own = own;
    this.real = real;
    this.size = size;
    this.ranks = new int[size];
    this.neighbours = new BitSet[own];
  }

  /**
   * Eliminates the own vertices, or returns false to decline.
   *
   * @param ends the two ends of each edge, one after the other
   */
  boolean find(int[] ends, Shape.Children children, int widestBoundary) {
    if (!isWorthTrying(ends.length, children, widestBoundary, mostEntries(widestBoundary))) {
      return false;
    }
    Arrays.setAll(neighbours, _ -> new BitSet(size));
    for (int i = 0; i < ends.length; i++) {
      if (ends[i] < own) {
        neighbours[ends[i]].set(ends[i ^ 1]);
      }
    }
    for (int c = 0; c < children.cells().length; c++) {
      BitSet clique = new BitSet(size);
      Arrays.stream(children.vertices(), children.start()[c], children.start()[c + 1])
          .forEach(clique::set);
      connect(clique);
    }
    return eliminate(
        mostArcs(widestBoundary), isTop(widestBoundary) ? MAX_TOP_TRIANGLES : maxTriangles);
  }

  private static boolean isTop(int widestBoundary) {
    return widestBoundary > USUAL_WIDEST_BOUNDARY;
  }

  static long mostArcs(int widestBoundary) {
    return isTop(widestBoundary) ? MAX_TOP_ARCS : MAX_ARCS;
  }

  /** Of a clique. */
  static long mostEntries(int widestBoundary) {
    return isTop(widestBoundary) ? MAX_TOP_ENTRIES : MAX_ARCS;
  }

  private boolean isWorthTrying(
      long inputs, Shape.Children children, int widestBoundary, long mostEntries) {
    for (int c = 0; c < children.cells().length; c++) {
      if (children.open()[c]) {
        return false;
      }
      inputs += (long) children.size(c) * children.real()[c];
    }
    long boundary = (long) real - own;
    return size <= MAX_VERTICES
        && boundary <= widestBoundary
        && boundary * (size - own) <= mostEntries
        && (boundary <= SMALL_BOUNDARY || boundary * boundary <= MAX_GROWTH * inputs);
  }

  private void connect(BitSet clique) {
    for (int v = clique.nextSetBit(0); v >= 0 && v < own; v = clique.nextSetBit(v + 1)) {
      neighbours[v].or(clique);
      neighbours[v].clear(v);
    }
  }

  private boolean eliminate(long mostArcs, long mostTriangles) {
    // Ties go to the vertex with the shortest chain beneath it, so that a change reaches few rows.
    int[] depths = new int[own];
    int[] scores = new int[own];
    Arrays.setAll(scores, v -> neighbours[v].cardinality() * MAX_VERTICES);
    Arrays.setAll(ranks, v -> v);
    long arcs = 0;
    long triangles = 0;
    for (int rank = 0; rank < own; rank++) {
      int next = indexOfLeast(scores);
      BitSet around = neighbours[next];
      long degree = around.cardinality();
      arcs += degree;
      triangles += degree * degree / 2;
      if (arcs > mostArcs || triangles > mostTriangles) {
        return false;
      }
      ranks[next] = rank;
      scores[next] = Integer.MAX_VALUE;
      connect(around);
      for (int v = around.nextSetBit(0); v >= 0 && v < own; v = around.nextSetBit(v + 1)) {
        neighbours[v].clear(next);
        depths[v] = Math.max(depths[v], depths[next] + 1);
        scores[v] = neighbours[v].cardinality() * MAX_VERTICES + depths[v];
      }
    }
    return true;
  }

  private static int indexOfLeast(int[] values) {
    int least = Integer.MAX_VALUE;
    for (int value : values) {
      least = Math.min(least, value);
    }
    int index = 0;
    while (values[index] != least) {
      index++;
    }
    return index;
  }

  /** Each vertex's number in the order found; the boundary keeps its numbers. */
  int[] ranks() {
    return ranks;
  }

  /** The arcs, between vertices numbered by {@link #ranks}. */
  Shape.Arcs arcs() {
    int[][] rows = new int[own][];
    for (int v = 0; v < own; v++) {
      BitSet around = neighbours[v];
      int[] row = new int[around.cardinality()];
      for (int i = 0, u = around.nextSetBit(0); u >= 0; u = around.nextSetBit(u + 1)) {
        row[i++] = ranks[u];
      }
      Arrays.sort(row);
      rows[ranks[v]] = row;
    }
    int[] start = new int[own + 1];
    int[] groupStart = new int[own + 1];
    boolean[] joined = new boolean[own + 1];
    for (int v = 0; v < own; v++) {
      // The heads of v - 1 after its first are always among that first head's own.
      joined[v] = v > 0 && rows[v - 1].length == rows[v].length + 1 && rows[v - 1][0] == v;
      start[v + 1] = start[v] + rows[v].length;
      groupStart[v + 1] = groupStart[v] + (joined[v] ? 0 : rows[v].length);
    }
    int[] headAt = new int[own];
    int[] heads = new int[groupStart[own]];
    for (int v = 0; v < own; v++) {
      headAt[v] = groupStart[v + 1] - rows[v].length;
      System.arraycopy(rows[v], 0, heads, headAt[v], rows[v].length);
    }
    int[] belowStart = new int[size + 1];
    return new Shape.Arcs(
        start, headAt, heads, joined, belowStart, transpose(groupStart, heads, belowStart));
  }

  /** What an open cell has in place of arcs. */
  static Shape.Arcs withoutArcs(Shape.Edges edges) {
    int[] belowStart = new int[edges.start().length];
    int[] below = transpose(edges.start(), edges.heads(), belowStart);
    return new Shape.Arcs(new int[0], new int[0], new int[0], new boolean[0], belowStart, below);
  }

  /** Lists, for each head, the rows that hold it, and fills in where each such list starts. */
  private static int[] transpose(int[] start, int[] heads, int[] listStart) {
    for (int head : heads) {
      listStart[head]++;
    }
    accumulate(listStart);
    int[] lists = new int[heads.length];
    for (int row = start.length - 2; row >= 0; row--) {
      for (int at = start[row]; at < start[row + 1]; at++) {
        lists[--listStart[heads[at]]] = row;
      }
    }
    return lists;
  }

  static void accumulate(int[] counts) {
    for (int i = 1; i < counts.length; i++) {
      counts[i] += counts[i - 1];
    }
  }
}
