package blackboard.check;

/** What a trial may use. Faults hide where two of these meet, so campaigns count the pairs. */
public enum Feature {
  /** A take found a tuple. */
  TAKE,
  /** A table's row was removed by its key. */
  REMOVE,
  /** A keyed take was repeated, over eleven minutes after it began. */
  LONG_WAIT,
  LEASE,
  LEASE_IN_ORDER,
  /** A record was appended from a source, and drained again. */
  CONNECTORS,
  /** A watch gave events. */
  WATCH,
  /** A mirror showed rows. */
  MIRROR,
  FAILED_MERGE,
  PAUSE,
  /** A parked task was retried. */
  RETRY,
  UPGRADE,
  ROLLBACK,
  /** A deploy gave the space tiers in place. */
  GAINED_TIERS,
  /** A task worked in a run of gained tiers that was not joint. */
  RUNS_APART,
  /** The space was dropped, and another took its name. */
  REDEPLOY,
  RESTORE,
  /** A node that had left the cluster's map started again. */
  RETURN,
  PARTIAL_CUT
}
