package meridian.rules;

import blackboard.api.Packed;

/**
 * The nodes of some of a map's ways, in the order of the ways' ids. These pages share their keys
 * with the map's {@link IdPage}s. Page 0 holds only {@code ids}: the least of each later page.
 *
 * @param directions for each way, the sum of those in which a car may drive it
 * @param firstNode where each way's nodes begin, and last their count
 * @param nodes ids, or {@link #GAP}
 */
public record WayPage(
    long page,
    @Packed long[] ids,
    byte[] directions,
    @Packed int[] firstNode,
    @Packed long[] nodes) {
  public static final int FORWARD = 1;
  public static final int BACKWARD = 2;

  /** Stands for a node that the map lacks. */
  public static final long GAP = -1;
}
