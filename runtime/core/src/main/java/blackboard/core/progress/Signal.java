package blackboard.core.progress;

import blackboard.wire.codec.Since;
import java.util.List;
import java.util.Optional;

/** What leaders tell each other about progress. Any may be lost, late or repeated. */
public sealed interface Signal {
  long NO_QUESTION = 0;
  long NO_CUT = -1;
  long NO_TERM = Long.MAX_VALUE;

  /** A question's high bits are the term, so that no two leaders ask the same. */
  static long beforeQuestionsOf(long term) {
    return term << 36;
  }

  /**
   * Goes down the tree of partitions with a new phase or question.
   *
   * @param question while the coordinator wants only reports that are made from now on, a number
   *     that the space has never used for an earlier question; otherwise {@link #NO_QUESTION}
   * @param again whether to report even if nothing has changed
   * @param opening in a run, what the receiver's subtree is owed in the phase's stage, if known
   * @param finalTerm the receiver's line in the manifest of the run that the phase has closed: any
   *     leader of this term or a later one holds all that it did there. Or {@link #NO_TERM}.
   * @param passed a {@link Phase#cut} for which nobody need wait any longer, or {@link #NO_CUT}
   */
  record Probe(
      long question, boolean again, Optional<List<Due>> opening, long finalTerm, long passed)
      implements Signal {
    public Probe(long question, boolean again, Optional<List<Due>> opening) {
      this(question, again, opening, NO_TERM, NO_CUT);
    }
  }

  /**
   * Goes up. If the report is current, it is only of states from after the question was asked.
   *
   * @param term its leader's
   * @param first whether it is its leader's first
   * @param dues of the chunks that its subtree has deferred in this stage, and of any earlier ones
   *     that may not have been accepted
   * @param accepted before a seal, how many chunks its subtree had accepted from earlier tiers, in
   *     the states that it reports; a channel may be left out
   */
  record Answer(
      long question,
      long term,
      boolean first,
      Report report,
      List<Due> dues,
      @Since(8) List<Due> accepted)
      implements Signal {}

  /** Goes straight to the coordinator of a paced space: this run should not wait for the pace. */
  @Since(5)
  record Hurry(long run) implements Signal {}

  /**
   * Goes straight to the coordinator, from a later tier at which writes wait to be saved, or from a
   * partition that keeps a run's events from a poll.
   */
  @Since(6)
  record WhichRun(long question) implements Signal {}

  /**
   * Answers {@link WhichRun}. No write had a later run when it was asked, and none that begins from
   * now on gets an earlier one. It comes with the phase of the last tier.
   */
  @Since(6)
  record ThisRun(long question, long run) implements Signal {}

  /**
   * Goes straight to the coordinator, from a later tier at which something may have fallen due only
   * after the first tier began this run.
   *
   * @param askedMillis by the asking partition's clock
   */
  @Since(7)
  record WhenBegun(long run, long askedMillis) implements Signal {}

  /** Answers {@link WhenBegun}: the run began no earlier than this, by the asker's clock. */
  @Since(7)
  record BegunAt(long run, long millis) implements Signal {}
}
