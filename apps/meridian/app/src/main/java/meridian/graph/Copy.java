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

  /** Added segments bring cars here that are in the same part of their trip. Any turn is open. */
  public static final int ENTRY = 64;

  /** The node can be reached, but not passed. */
  public static final int BARRIER = 128;

  /** The car is not on the open network yet, and may pass zones to get there. */
  public static final int LEAVING = 256;

  /** The car has gone from the open network into a zone, and may not return. */
  public static final int ARRIVING = 512;

  /** Trips begin at the heads of these edges if they start partway along the segment. */
  public static final int PARTWAY = 1024;

  /** On a map with zones, no road joins the node to the largest part. */
  public static final int APART = 2048;

  /** Stored labels have this many flags below the id, so the others lie above it. */
  private static final int LOW_FLAG_BITS = 8;

  private static final int LOW_FLAGS = (1 << LOW_FLAG_BITS) - 1;

  /** A map's ids are below 2 * 10^15. */
  private static final int ID_BITS = 51;

  private Copy() {}

  public static long label(long id, int flags) {
    return ~((id << LOW_FLAG_BITS) | bits(flags));
  }

  private static long bits(int flags) {
    return (flags & LOW_FLAGS) | ((long) (flags & ~LOW_FLAGS) << ID_BITS);
  }

  public static boolean isCopy(long label) {
    return label < 0;
  }

  public static long id(long label) {
    return isCopy(label) ? (~label >>> LOW_FLAG_BITS) & ((1L << ID_BITS) - 1) : label;
  }

  public static boolean has(long label, int flag) {
    return isCopy(label) && (~label & bits(flag)) != 0;
  }

  /** True of exactly one of the edges into which a segment is split. */
  public static boolean standsForSegment(long tail, long head) {
    return (!isCopy(tail) || has(tail, START)) && id(tail) != id(head);
  }
}
