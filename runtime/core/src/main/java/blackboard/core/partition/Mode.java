package blackboard.core.partition;

/**
 * What a leader may do at one point of a batch. {@link LeaderParts#mode} gives the first that fits.
 * A deploy's pause is no mode, since it only keeps tasks from starting and all else goes on.
 */
enum Mode {
  /** The store is being readied for a new program. The leader serves nobody and reports nothing. */
  REGROUPING,

  /** The leader lacks the program that the phase names. It reports, and its calls wait. */
  AWAITING_PROGRAM,

  /** Until its cut has passed every partition, the leader takes in only late chunks. */
  CUTTING,

  /** The run cannot begin here until a taker or another partition has spoken. Calls are served. */
  RUN_HELD,

  /** The run's writes are leaving the inbox. No task may see only some of them. */
  ADMITTING,

  /** The stage's tasks wait for the chunks that other partitions owe this one. */
  AWAITING_STAGE,

  /** The leader accepts chunks, and runs tasks unless a deploy has paused them. */
  RUNNING
}
