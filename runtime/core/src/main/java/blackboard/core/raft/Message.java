package blackboard.core.raft;

import blackboard.core.log.Entry;
import java.util.List;

/** What one replica says to another of its group. */
public sealed interface Message {
  /**
   * Entries from the leader, or just its commit index.
   *
   * @param reachedEpoch as in the leader's {@link Members}
   * @param round the leader's newest request to be confirmed as leader
   * @param probe whether to answer at once, even with nothing new to say
   * @param toLearner whether the receiver has no vote among the leader's members
   */
  record Append(
      long term,
      long previousIndex,
      long previousTerm,
      long commitIndex,
      long reachedEpoch,
      long round,
      boolean probe,
      boolean toLearner,
      List<Entry> entries)
      implements Message {}

  /** The follower's log is the leader's up to {@code heldIndex}, and durable up to the other. */
  record Accepted(
      long term, long bootId, boolean sure, long heldIndex, long durableIndex, long round)
      implements Message {}

  /** The follower lacks the entry at {@code previousIndex}; the hint is the last that may match. */
  record Rejected(
      long term, long bootId, boolean sure, long previousIndex, long hintIndex, long hintTerm)
      implements Message {}

  /**
   * A trial asks whether the vote would be given, and changes nobody's term.
   *
   * @param voterBootId the boot id that the candidate's log names for the receiver, or 0
   */
  record AskVote(
      long term,
      boolean trial,
      long bootId,
      long lastIndex,
      long lastTerm,
      long reachedEpoch,
      long voterBootId)
      implements Message {}

  /**
   * A vote names the boot id that it is for. A refusal carries the voter's own term.
   *
   * @param unpromoted whether the sender's own log does not make it a voter, which is all that a
   *     candidate needs to know of its learners
   */
  record Vote(
      long term,
      boolean trial,
      boolean granted,
      long candidateBootId,
      long bootId,
      boolean sure,
      boolean unpromoted)
      implements Message {
    /** The answer of a node that has never held a replica of the group, and so is no voter. */
    public static Vote withoutReplica(AskVote ask) {
      return new Vote(
          ask.trial() ? 0 : ask.term(), ask.trial(), false, ask.bootId(), 0, true, true);
    }
  }

  /** The leader hands over: the receiver stands for election without a trial. */
  record TakeOver(long term) implements Message {}

  /** The sender wants to hear from the leader. */
  record Seek() implements Message {}

  /** The sender does not lead in this term or any before it. */
  record NotLeading(long term) implements Message {}

  /** Opens a stream of the leader's state as it was at an index. */
  record ImageOffer(long term, long stream, long index, long indexTerm, Members members)
      implements Message {}

  /** The pieces of a stream are numbered from 0. The last one holds no bytes. */
  record ImagePiece(long stream, int number, boolean last, byte[] bytes) implements Message {}

  /** The receiver has written this many pieces. */
  record ImageProgress(long stream, int pieceCount) implements Message {}

  record ImageEnded(long stream, boolean installed) implements Message {}
}
