package blackboard.core.progress;

/** What leaders tell each other about progress. Any may be lost, late or repeated. */
public sealed interface Signal {
  long NO_QUESTION = 0;

  /**
   * Goes down the tree of partitions with a new phase or question.
   *
   * @param question while somebody waits for a free-running space to finish, a number that the
   *     space has never used for an earlier question; otherwise {@link #NO_QUESTION}
   * @param again whether to report even if nothing has changed
   */
  record Probe(long question, boolean again) implements Signal {}

  /**
   * Goes up. If the report is current, it is only of states from after the question was asked.
   *
   * @param first whether it is its leader's first
   */
  record Answer(long question, boolean first, Report report) implements Signal {}
}
