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
    return (AMNESIA << RANDOM_BITS) | (bootId & ((1L << RANDOM_BITS) - 1));
  }

  /** The mark means nothing once the replica is sure again. */
  public static boolean showsAmnesia(long bootId, boolean sure) {
    return !sure && bootId >>> RANDOM_BITS == AMNESIA;
  }
}
