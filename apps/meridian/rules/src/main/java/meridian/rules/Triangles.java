package meridian.rules;

/**
 * Eliminates a whole leaf, triangle by triangle. Its vertices have three or four arcs each, too few
 * for vectors, and an {@link Elimination} spends its time on entering and leaving tiny loops. Here
 * nothing is searched for, and each triangle is taken both ways at once.
 *
 * <p>It is exact while edges and arcs stay below 2^29. Otherwise it gives up, having changed
 * nothing.
 */
final class Triangles {
  /** Two of these add up without overflow. */
  private static final int NEVER = (1 << 30) - 1;

  private static final int MAX_VERTICES = 512;

  private final Worksheet sheet;
  private final Shape shape;
  private final Shape.Arcs arcs;
  private final Room room;
  private final int own;
  private final int size;

  /** Each vertex has this many words of {@link #isHead}. */
  private final int words;

  /** A bit for each head of each vertex; a boundary vertex has an arc to every later one. */
  private final long[] isHead;

  /** The first arc of each such word, so that counting bits gives the arc to any head. */
  private final int[] firstArc;

  private final int[] up;
  private final int[] down;

  static boolean suits(Shape shape) {
    return shape.children().cells().length == 0 && shape.vertices().length <= MAX_VERTICES;
  }

  Triangles(Worksheet sheet, Room room) {
    this.sheet = sheet;
    this.room = room;
    shape = sheet.shape;
    arcs = shape.arcs();
    own = shape.own();
    size = shape.vertices().length;
    words = Math.ceilDiv(size, Long.SIZE);
    isHead = new long[size * words];
    firstArc = new int[size * words];
    int count = numberArcs();
    up = room.filled(count, NEVER);
    down = room.filled(count, NEVER);
  }

  private int numberArcs() {
    int[] heads = arcs.heads();
    for (int v = 0; v < own; v++) {
      for (int j = arcs.headAt()[v], end = j + arcs.count(v); j != end; j++) {
        isHead[v * words + (heads[j] >> 6)] |= 1L << heads[j];
      }
    }
    for (int v = own; v < size; v++) {
      for (int head = v + 1; head < size; head++) {
        isHead[v * words + (head >> 6)] |= 1L << head;
      }
    }
    int count = 0;
    for (int word = 0; word < isHead.length; word++) {
      firstArc[word] = count;
      count += Long.bitCount(isHead[word]);
    }
    return count;
  }

  private int arc(int vertex, int head) {
    int word = vertex * words + (head >> 6);
    return firstArc[word] + Long.bitCount(isHead[word] & ((1L << head) - 1));
  }

  /** Returns whether it could. */
  boolean run() {
    if (!enterEdges()) {
      return false;
    }
    for (int v = 0; v < own; v++) {
      eliminate(arcs.heads(), arcs.headAt()[v], arcs.start()[v], arcs.count(v));
    }
    return sheet.adopt(up, down, clique(), NEVER);
  }

  private boolean enterEdges() {
    int[] start = shape.edges().start();
    int[] heads = shape.edges().heads();
    int[] edges = sheet.edges;
    int seen = 0;
    for (int v = 0; v < size; v++) {
      for (int p = start[v], end = start[v + 1]; p != end; p++) {
        int arc = arc(v, heads[p]);
        int there = edges[2 * p];
        int back = edges[2 * p + 1];
        up[arc] = there & NEVER;
        down[arc] = back & NEVER;
        seen |= (there + 1) | (back + 1);
      }
    }
    return seen >>> 29 == 0;
  }

  /** Offers a vertex, whose arcs are final, as the middle between each two of its heads. */
  private void eliminate(int[] heads, int firstHead, int first, int count) {
    // One loop for all the pairs, since the end of each loop is a branch that cannot be foreseen.
    for (int i = 0, j = 1; j < count; ) {
      int arc = arc(heads[firstHead + i], heads[firstHead + j]);
      int there = Math.min(up[arc], down[first + i] + up[first + j]);
      int back = Math.min(down[arc], down[first + j] + up[first + i]);
      up[arc] = there;
      down[arc] = back;
      int goesOn = (i + 1 - j) >> 31;
      i = (i + 1) & goesOn;
      j += 1 + goesOn;
    }
  }

  private int[] clique() {
    int columns = shape.real() - own;
    int[] clique = room.filled(shape.cliqueSize(), NEVER);
    int arc = shape.arcCount();
    for (int low = 0; low < columns; low++) {
      for (int high = low + 1; high < size - own; high++, arc++) {
        clique[high * columns + low] = down[arc];
        if (high < columns) {
          clique[low * columns + high] = up[arc];
        }
      }
    }
    return clique;
  }
}
