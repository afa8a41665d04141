package blackboard.core.progress;

/**
 * How far a space is known to have come.
 *
 * @param readable the newest version that can be read
 * @param quietQuestion the question in whose answers the space is finished, if it is
 * @param parkedWhenQuiet the failed tasks in those answers
 */
public record KnownProgress(Ending readable, long quietQuestion, long parkedWhenQuiet) {
  public boolean hasReached(Goal goal) {
    return switch (goal) {
      case Goal.Version(long version) -> readable.version() >= Math.max(0, version);
      case Goal.Quiet(long question) -> quietQuestion >= question;
      case Goal.Unchanged(long run, long question) ->
          readable.version() >= run || quietQuestion >= question;
    };
  }

  /** The failed tasks in the state that met a goal. */
  public long parkedAt(Goal goal) {
    return goal instanceof Goal.Quiet ? parkedWhenQuiet : readable.parked();
  }
}
