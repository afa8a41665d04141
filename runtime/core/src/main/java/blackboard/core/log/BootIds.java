package blackboard.core.log;

/**
 * The top bits of a replica's boot id can say that it knows it has lost entries. The id is saved,
 * and is in every vote and acknowledgement, so the mark needs no format of its own. To 0.4.0 it is
 * a random number like any other.
 */
public final class BootIds {
  private static final int RANDOM_BITS = 39;
  private static final long AMNESIA = 0xB1A2C5;

  private BootIds() {}

  public static long markAmnesia(long bootId) {
    return withTop(AMNESIA, bootId);
  }

  /**
   * A folder's next boot id. It keeps the top bits of the last, which so tell a folder and all its
   * copies from one that began empty in their place.
   */
  static long inherit(long last, long drawn) {
    return last == 0 ? drawn : withTop(last >>> RANDOM_BITS, drawn);
  }

  /** Whether two folders' boot ids go back to the same empty folder. */
  public static boolean areRelated(long one, long other) {
    return one != 0 && other != 0 && one >>> RANDOM_BITS == other >>> RANDOM_BITS;
  }

  private static long withTop(long top, long bootId) {
    return (top << RANDOM_BITS) | (bootId & ((1L << RANDOM_BITS) - 1));
  }

  /** The mark means nothing once the replica is sure again. */
  public static boolean showsAmnesia(long bootId, boolean sure) {
    return !sure && bootId >>> RANDOM_BITS == AMNESIA;
  }
}
