package blackboard.core.limits;

import blackboard.wire.control.SpentVersions;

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
      long left = Math.max(0, firstVersion + SpentVersions.PER_SPACE - next);
      next += left / SHARES / LAP * LAP + LEAST;
    }
    return next;
  }
}
