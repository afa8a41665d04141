package blackboard.core.progress;

import blackboard.wire.space.KeptGoal;

/** What a caller waits for. */
public sealed interface Goal {
  /** That this version or a later one can be read. */
  record Version(long version) implements Goal {}

  /** That the space is quiet in the answers to this question or a later one. */
  record Quiet(long question) implements Goal {}

  /** That this run can be read, or that nothing waits for it in the answers to this question. */
  record Unchanged(long run, long question) implements Goal {}

  /** What its caller is told if it is not reached in time. */
  default KeptGoal kept() {
    return switch (this) {
      case Version(long version) -> new KeptGoal(false, version);
      case Quiet(long question) -> new KeptGoal(true, question);
      case Unchanged(long run, long _) -> new KeptGoal(false, run);
    };
  }

  /**
   * A goal that is set now covers all that an earlier one does, so the sooner of the two will do.
   */
  default Goal orEarlier(KeptGoal earlier) {
    KeptGoal own = kept();
    if (earlier.isQuestion() != own.isQuestion() || earlier.number() >= own.number()) {
      return this;
    }
    return own.isQuestion()
        ? new Quiet(Math.max(1, earlier.number()))
        : new Version(earlier.number());
  }
}
