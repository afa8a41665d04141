package blackboard.core.progress;

/** The part of a {@link Coordinator} that depends on the kind of space. */
sealed interface Protocol permits FreeRunning, InRuns {
  /**
   * Asks for a version with every write acknowledged so far. That version ends in an entry which is
   * yet to be proposed, so a deposed leader cannot answer.
   */
  Goal fresh(Phase phase);

  /** Asks for the end of the work that was acknowledged so far. */
  Goal end(Phase phase);

  /** The question to put to the partitions now, or {@link Signal#NO_QUESTION}. */
  long ask(boolean endAwaited, boolean answered);

  /** The phase after one that all have reported, under a program that stays. */
  Phase next(Phase phase, Report report);

  /** What to store of the version that the step from this phase closes. */
  Ending ending(Phase phase, Report report);

  /** Whether a version is on its way to being closed. */
  boolean isUnderWay(Phase phase);

  /** Says where the space stands, before a reason why it waits. */
  String describe(Phase phase);
}
