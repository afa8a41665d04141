package meridian.rules;

/**
 * The numbers that name cells and vertices. They never change once a graph is loaded.
 *
 * <pre>
 * cell    | number in post-order: 24 bits | place: 12 | level: 4 |
 * vertex  | home cell: 40 bits | index among that cell's natives: 22 |
 * source  | 1 | hash of an origin's name: 62 bits |
 * </pre>
 *
 * <p>So a cell's subtree is a range of names that ends with its own, and sources sort last. A
 * source is a pretend vertex with a free edge to each member of an origin.
 */
public final class Names {
  /** The parent of the root. */
  public static final long NO_CELL = -1;

  public static final int PLACE_BITS = 12;
  public static final int MAX_LEVEL = 15;
  public static final int MAX_CELLS = 1 << 24;
  public static final int MAX_NATIVES = 1 << 22;

  /** The {@link Blueprint#localLevel} of a space whose tiers are paired, or that has none. */
  public static final int LOCAL_LEVEL = 2;

  public static final long KEY_END = 1L << (40 + PLACE_BITS);
  private static final long FIRST_SOURCE = 1L << 62;

  private Names() {}

  /** Names a cell that has no place yet. */
  public static long cell(int number, int level) {
    return (long) number << 16 | level;
  }

  /** Whether a number could be a cell's name, and so has a {@link #key}. */
  static boolean isCell(long name) {
    return cellAt(name) == name;
  }

  public static int number(long cell) {
    return (int) (cell >>> 16);
  }

  /** Completes a cell's name with where in the range of keys its tuples go. */
  public static long placed(long cell, int place) {
    return cell | (long) place << 4;
  }

  /** The key of all of a cell's tuples. */
  public static long key(long cell) {
    return (long) place(cell) << 40 | cell;
  }

  /** The key of a cell's {@linkplain Gates gate}, which is the first of its place. */
  public static long gateKey(long cell) {
    return key(placed(0, place(cell)));
  }

  public static int place(long cell) {
    return (int) (cell >>> 4 & ((1 << PLACE_BITS) - 1));
  }

  /** The cell that has this {@link #key}. */
  public static long cellAt(long key) {
    return key & ((1L << 40) - 1);
  }

  /** A cell's height in the tree: 0 for the smallest cells, and greater than any child's. */
  public static int level(long cell) {
    return (int) (cell & MAX_LEVEL);
  }

  public static long vertex(long home, int index) {
    return home << 22 | index;
  }

  public static long home(long vertex) {
    return vertex >>> 22;
  }

  public static int index(long vertex) {
    return (int) (vertex & (MAX_NATIVES - 1));
  }

  public static long source(long hash) {
    return FIRST_SOURCE | hash >>> 2;
  }

  public static boolean isSource(long vertex) {
    return vertex >= FIRST_SOURCE;
  }

  /** The one cell that holds the edges between two vertices, and takes all rows for them. */
  public static long entry(long vertex, long other) {
    long home = home(vertex);
    long otherHome = home(other);
    if (level(home) == level(otherHome)) {
      return Math.min(home, otherHome);
    }
    return level(home) < level(otherHome) ? home : otherHome;
  }
}
