package blackboard.wire;

/**
 * What a cluster gains when its upgrade is finalized. Code asks {@link FormatLevel#has}, and never
 * compares levels. Once the floor has reached a change's level, its constant and the code for the
 * time before it are deleted.
 */
public enum FormatChange {
  /**
   * The applications that ship with this release deploy their rules, which the last may not load.
   */
  BUNDLED_RULES(8),

  /** A restore's pause covers every rule, is told from an operator's, and is lifted at once. */
  RESTORED_PAUSES(8),

  /** A node reports the time that is stolen from it, and replicas move away for that. */
  REPORTED_THEFT(8),

  /** A node accepts named tokens under a lease, and the map lists those that left unheard. */
  NODE_LEASES(8),

  /** The replies to completions lie many to a row, where an earlier leader would not look. */
  PACKED_REPLIES(8),

  /** A restore may shut a dropped space's tokens out although its caller's is one of them. */
  SHUTTING_OUT_TOKENS(8),

  /** A continuous backup's point says when its follower looked, and names its level. */
  DATED_POINTS(8),

  /** After a restore, clients keep a keyed take's reply and its tuples in doubt in step. */
  PARTED_TAKES(8),

  /** A service that lags leaves a call in its space, which one that keeps up removes. */
  CALLS_OF_LAGGING_SERVICES(8),

  /** A backup asks which of the keyed takes in its snapshot have been confirmed since. */
  FATES_OF_TAKES(8),

  /** A deploy has the new keys of rows in doubt watched for removals. */
  EXPECTED_ROWS(8),

  /** In a large cluster, a node invites those to which it posts run after run to dial it. */
  SHORTCUTS(8),

  /** A partition that has worked ahead says what it has accepted, and so spares a run a round. */
  REPORTS_BEFORE_SEALS(8),

  /** In a large cluster, idle links beat seconds apart, and nodes pass their doubts on. */
  QUIET_LINKS(8),

  /** Large entries, and a partition's own checkpoints, are compressed. */
  COMPRESSION(8),

  /** A backup says whether its space was protected. */
  PROTECTED_COPIES(8),

  /** Regional services greet each other in a way that a shut-out one refuses. */
  NEW_GREETING_OF_SERVICES(8),

  /** Leaders count a bag's old tuples for a deploy, which would otherwise read them all. */
  COUNTED_AGES(8),

  /** Without runs, an expiry asks the other partitions for triggers that could renew its rows. */
  LAGS_OF_RENEWALS(8),

  /** A standby that is filled anew names its earlier space, and so never lets go of its name. */
  REFILLS_KEEP_THE_NAME(8),
  ;

  private final int level;

  FormatChange(int level) {
    this.level = level;
  }

  public int level() {
    return level;
  }
}
