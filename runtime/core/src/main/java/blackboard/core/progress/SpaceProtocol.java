package blackboard.core.progress;

import java.util.List;
import java.util.Optional;

/**
 * The part of a {@link Coordinator} that depends on the kind of space. A list of reports has one
 * for each tier, about that tier's phase.
 */
sealed interface SpaceProtocol permits FreeRunning, InRuns {
  /**
   * Asks for a version with every write acknowledged so far. That version ends in an entry which is
   * yet to be proposed, so a deposed leader cannot answer.
   */
  Goal fresh(CoordinatorState standing);

  /** The same, where the last version will do if nothing has changed since. */
  default Goal freshOrUnchanged(CoordinatorState standing) {
    return fresh(standing);
  }

  /** Whether nothing is left to do, by these reports. */
  boolean isAtRest(CoordinatorState standing, Report whole, Ending readable);

  /** Whether {@link #fresh} has asked for this version or a later one. */
  boolean wants(long version);

  /** Asks for the end of the work that was acknowledged so far. */
  Goal end(CoordinatorState standing);

  /**
   * The question to put to the partitions now, or {@link Signal#NO_QUESTION}.
   *
   * @param answered whether all the reports are current, and answer any question that is open
   * @param isAtRest whether they show the space at rest, under a program that stays
   */
  long ask(CoordinatorState standing, boolean endAwaited, boolean answered, boolean isAtRest);

  /** The next step, under a program that stays. A tier moves only on a current report. */
  CoordinatorState next(CoordinatorState standing, List<Report> reports, long nowMillis);

  /** Notes the dues of a report, before the report is acted on. */
  void heard(List<Due> dues);

  /** Notes a decision, and says what each tier is owed in the stage that it leaves open. */
  List<Optional<List<Due>>> openings(CoordinatorState decided);

  /** When {@link #next} may give another answer though nothing has been heard. */
  long dueMillis();

  /** Whether a tier owes its part of a version that is on its way to being closed. */
  boolean isUnderWay(CoordinatorState standing, int tier);

  /** Says where a tier stands, before a reason why it waits. */
  String describe(Phase phase);

  default void pace(long mostMillis) {}

  default void letTiersGoAhead(boolean isAllowed) {}
}
