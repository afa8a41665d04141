package blackboard.wire.control;

/**
 * The versions that a space leaves out after a loss, since clients may have seen some that no
 * partition remembers. Each skip is a share of those that the space has left, so that it never runs
 * into its successor's.
 */
public final class SkippedVersions {
  /** The first skip lasts for two years at a thousand versions a second. */
  private static final int SHARES = 16;

  /** A skip is whole laps and a little more. A trace's time has no room to count the laps. */
  public static final long LAP = 1L << 28;

  private static final long LEAST = 1 << 16;

  private SkippedVersions() {}

  /** Where a space goes on that is left at a version, after so many losses. */
  public static long after(long version, long firstVersion, long losses) {
    long next = version;
    for (long i = 0; i < losses; i++) {
      next += skipAt(next, firstVersion);
    }
    return next;
  }

  /**
   * Whether two versions are so far apart that a skip must lie between them. The earlier may be of
   * a space that this one was restored from, since a restore leaves out only multiples of {@link
   * SpentVersions#PER_SPACE}. Its skips may have been shorter, so half of one counts.
   */
  public static boolean anyBetween(long earlier, long later, long firstVersion) {
    return (later - earlier) % SpentVersions.PER_SPACE >= skipAt(later, firstVersion) / 2;
  }

  /** How many skips a space has made on its way to a version. */
  public static int countBefore(long version, long firstVersion) {
    int count = 0;
    for (long at = firstVersion; anyBetween(at, version, firstVersion); count++) {
      at += skipAt(at, firstVersion);
    }
    return count;
  }

  private static long skipAt(long version, long firstVersion) {
    long left = Math.max(0, firstVersion + SpentVersions.PER_SPACE - version);
    return left / SHARES / LAP * LAP + LEAST;
  }
}
