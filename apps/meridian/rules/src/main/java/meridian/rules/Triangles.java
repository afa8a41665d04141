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
  private final Room room;
  private final int size;

  /** The time from v to a later w is at {@code rowAt[v] + 2 * w}, and the time back follows it. */
  private final int[] rowAt;

  private final int[] times;

  static boolean suits(Shape shape) {
    return shape.children().cells().length == 0 && shape.vertices().length <= MAX_VERTICES;
  }

  Triangles(Worksheet sheet, Room room) {
    this.sheet = sheet;
    this.room = room;
    shape = sheet.shape;
    size = shape.vertices().length;
    rowAt = new int[size];
    int end = 0;
    for (int v = 0; v < size; v++) {
      rowAt[v] = end - 2 * v;
      end += 2 * (size - v);
    }
    times = room.filled(end, NEVER);
  }

  /** Returns whether it could. */
  boolean run() {
    if (!enterEdges()) {
      return false;
    }
    int[] up = room.filled(shape.arcCount(), 0);
    int[] down = room.filled(shape.arcCount(), 0);
    Shape.Arcs arcs = shape.arcs();
    for (int v = 0; v < shape.own(); v++) {
      eliminate(rowAt[v], arcs.heads(), arcs.headAt()[v], arcs.count(v), up, down, arcs.start()[v]);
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
        int at = rowAt[v] + 2 * heads[p];
        int there = edges[2 * p];
        int back = edges[2 * p + 1];
        times[at] = there & NEVER;
        times[at + 1] = back & NEVER;
        seen |= (there + 1) | (back + 1);
      }
    }
    return seen >>> 29 == 0;
  }

  /** Notes a vertex's arcs, which are final, and offers it as the middle between their heads. */
  private void eliminate(
      int row, int[] heads, int firstHead, int count, int[] up, int[] down, int firstArc) {
    int[] all = times;
    for (int j = 0; j < count; j++) {
      int head = 2 * heads[firstHead + j];
      int toHead = all[row + head];
      int fromHead = all[row + head + 1];
      up[firstArc + j] = toHead;
      down[firstArc + j] = fromHead;
      for (int i = 0; i < j; i++) {
        int at = rowAt[heads[firstHead + i]] + head;
        int there = Math.min(all[at], down[firstArc + i] + toHead);
        int back = Math.min(all[at + 1], fromHead + up[firstArc + i]);
        all[at] = there;
        all[at + 1] = back;
      }
    }
  }

  private int[] clique() {
    int own = shape.own();
    int columns = shape.real() - own;
    int[] clique = room.filled(shape.cliqueSize(), NEVER);
    for (int low = 0; low < columns; low++) {
      int row = rowAt[own + low] + 2 * own;
      for (int high = low + 1; high < size - own; high++) {
        clique[high * columns + low] = times[row + 2 * high + 1];
        if (high < columns) {
          clique[low * columns + high] = times[row + 2 * high];
        }
      }
    }
    return clique;
  }
}
