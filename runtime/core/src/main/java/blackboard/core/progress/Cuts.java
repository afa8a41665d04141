package blackboard.core.progress;

/**
 * What some partitions say of their <i>cuts</i>: the steps by which each leaves a version or admits
 * a run. They take that step at different moments, so the version is a prefix of the space's
 * history only if no client hears of anything after the cut until all have made it. If one
 * partition stops waiting for that, the version is <i>torn</i>, and is never announced.
 *
 * @param waiting how they wait in the present phase
 * @param closed the newest version that none can tear any more: each has closed it, or logged its
 *     pass
 * @param torn the newest version that any has torn, or -1
 */
public record Cuts(Waiting waiting, long closed, long torn) {
  static final Cuts OF_NOBODY = new Cuts(Waiting.NO, Long.MAX_VALUE, -1);

  /** Each asks for more than the one before. */
  public enum Waiting {
    NO,
    /** No cut is under way, and the last has left a backlog that the next must wait for. */
    FOR_BACKLOG,
    /** Until all have made the cut. */
    FOR_ALL,
    /** Standing still, until all have made the cut and accepted its late chunks. */
    FOR_LATE_CHUNKS;

    /** A leader that lacks the program may stand still although no cut is under way. */
    boolean holdsUpNextCut() {
      return this == FOR_BACKLOG || this == FOR_LATE_CHUNKS;
    }
  }

  Cuts plus(Cuts other) {
    return new Cuts(
        waiting.compareTo(other.waiting) >= 0 ? waiting : other.waiting,
        Math.min(closed, other.closed),
        Math.max(torn, other.torn));
  }
}
