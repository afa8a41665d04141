package meridian.graph;

/**
 * The labels of a {@link SplitMap}'s vertices. A node's own vertex has the node's id. A copy has a
 * negative label, which holds that id and these flags.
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

  /** At a zone's mouth, a car that came by an open road and may take any turn. */
  public static final int THROUGH = 64;

  /** The node can be reached, but not passed. */
  public static final int BARRIER = 128;

  private static final int FLAG_BITS = 8;

  private Copy() {}

  public static long label(long id, int flags) {
    return ~((id << FLAG_BITS) | flags);
  }

  public static boolean isCopy(long label) {
    return label < 0;
  }

  public static long id(long label) {
    return isCopy(label) ? ~label >>> FLAG_BITS : label;
  }

  public static boolean has(long label, int flag) {
    return isCopy(label) && (~label & flag) != 0;
  }

  /** True of exactly one of the edges into which a segment is split. */
  public static boolean standsForSegment(long tail, long head) {
    return (!isCopy(tail) || has(tail, START)) && id(tail) != id(head);
  }
}
