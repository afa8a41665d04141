package blackboard.core.machine;

/** Which of a space's turns go first at a busy node (journal/who-goes-first.md). */
public enum Urgency {
  /** Little work, for which clients or many other partitions wait. */
  FIRST,

  /** The bulk of a run's work. */
  SOON,

  ROUTINE
}
