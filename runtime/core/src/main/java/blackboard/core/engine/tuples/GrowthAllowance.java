package blackboard.core.engine.tuples;

/** How much a partition may still grow, on its leader and on every follower. */
public interface GrowthAllowance {
  /** What any task may take. It is negative once the space is past its quota. */
  long freeBytes();

  /** The same with the spare room past the quota, which is kept for finishing work under way. */
  long freeBytesWithSpare();

  /** What any task may take when nothing is under way any more that needs only time to arrive. */
  default long freeBytesAtRest() {
    return freeBytes();
  }

  /** What it may take for a moment, before some replica's node is at its limit. */
  default long freeBytesToLimit() {
    return Long.MAX_VALUE;
  }

  /** What this node has left for making the tasks of stored triggers: no end, if reserved. */
  long freeBytesForTasks();

  /** What it has left for the indexes and lanes of tasks that wait. */
  long freeBytesForWaits();

  /** How much of the stored tuples one batch's merges may replace. */
  default long rewriteBytes() {
    return Long.MAX_VALUE;
  }

  /** Charges for what a merge makes beyond its two tuples, if there is room. It cannot wait. */
  default boolean chargeMerge(long bytes) {
    return true;
  }

  /** Charges for growth that is about to happen. The batch's end settles what it really was. */
  void charge(long bytes);
}
