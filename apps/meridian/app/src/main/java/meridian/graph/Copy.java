package meridian.graph;

/**
 * The labels of a {@link SplitMap}'s vertices. A node's own vertex has the node's id. A copy has a
 * negative label, which holds these flags and a number: that id, unless a flag says otherwise.
 */
public final class Copy {
  /** Trips from the node begin here. It is the first copy, and has every segment from the node. */
  public static final int START = 1;

  /** No connected network can be reached from here. */
  public static final int NO_WAY_OUT = 2;

  /** No connected network leads here. */
  public static final int NO_WAY_IN = 4;

  /** The edges that lead here are a ferry's. */
  public static final int BY_FERRY = 8;

  /** The car has come back to an open network through a zone, so its trip may not end here. */
  public static final int UNFINISHED = 16;

  /** Nor may it end partway along the edges that lead here. */
  public static final int BY_DETOUR = 32;

  /** Added segments bring cars here that are in the same {@link Phase}s. Any turn is open. */
  public static final int ENTRY = 64;

  /** The node can be reached, but not passed. */
  public static final int BARRIER = 128;

  /** Trips begin at the heads of these edges if they start partway along the segment. */
  public static final int PARTWAY = 256;

  /** The number is the {@link Phase}s in which a car goes on from here by an open road. */
  private static final int PHASED = 512;

  /** No car comes here. The number says in which network's area the node lies at some level. */
  public static final int AREA = 1024;

  /** Stored labels have this many flags below the id, so the others lie above it. */
  private static final int LOW_FLAG_BITS = 8;

  private static final int LOW_FLAGS = (1 << LOW_FLAG_BITS) - 1;

  /** A map's ids are below 2 * 10^15. */
  private static final int ID_BITS = 51;

  private Copy() {}

  public static long label(long id, int flags, int phases) {
    return phases == Phase.PLAIN ? label(id, flags) : label(phases, flags | PHASED);
  }

  private static long label(long number, int flags) {
    return ~((number << LOW_FLAG_BITS) | bits(flags));
  }

  /** Equal for two nodes just if they lie in one area at that level. */
  public static long areaLabel(int level, int area) {
    return label((long) area * Phase.LEVELS + level, AREA);
  }

  private static long bits(int flags) {
    return (flags & LOW_FLAGS) | ((long) (flags & ~LOW_FLAGS) << ID_BITS);
  }

  public static boolean isCopy(long label) {
    return label < 0;
  }

  /** The id of a vertex's node, among labels where each node's own vertex precedes its copies. */
  public static long id(long[] labels, int vertex) {
    int named = vertex;
    while (has(labels[named], PHASED | AREA)) {
      named--;
    }
    return isCopy(labels[named]) ? number(labels[named]) : labels[named];
  }

  public static int phases(long label) {
    return has(label, PHASED) ? (int) number(label) : Phase.PLAIN;
  }

  public static int level(long areaLabel) {
    return (int) (number(areaLabel) % Phase.LEVELS);
  }

  private static long number(long label) {
    return (~label >>> LOW_FLAG_BITS) & ((1L << ID_BITS) - 1);
  }

  public static boolean has(long label, int flag) {
    return isCopy(label) && (~label & bits(flag)) != 0;
  }

  /** True of exactly one of the vertices from which edges leave a node. */
  public static boolean isStart(long label) {
    return !isCopy(label) || has(label, START);
  }
}
