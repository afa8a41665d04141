package blackboard.core.machine;

import blackboard.wire.Group;
import java.util.Optional;

/**
 * What a leading machine may do during one term, from within its own methods. After the term ends
 * every call is ignored.
 */
public interface Leadership {
  /** For a message that neither lingers nor is relayed. A group should have few such partners. */
  int DIRECT = -1;

  long term();

  /** Why some follower that answers has no room for more tuples, in words for a user, or empty. */
  Optional<String> followerFull();

  /** The sizes that this group's state may have on all of its followers. */
  default Allowance followersAllow() {
    return Allowance.UNLIMITED;
  }

  /** Appends an entry to the group's log. */
  void propose(byte[] entry);

  /**
   * The same for an entry that no reader at a follower waits for. Followers hear of its commit with
   * the next entry, or after a while.
   */
  default void proposeQuietly(byte[] entry) {
    propose(entry);
  }

  /**
   * Sends to another group's leader once every entry proposed so far has committed, in the order of
   * these calls.
   *
   * @param lingerMillis how long it may wait at each node on its way for others to share its frame,
   *     or {@link #DIRECT}
   */
  void sendAfterCommit(Group to, byte[] body, int lingerMillis);

  /** Sends a {@link #DIRECT} message that need wait for no entry, and may overtake others. */
  default void sendNow(Group to, byte[] body) {
    sendAfterCommit(to, body, DIRECT);
  }

  /** Answers once every entry proposed so far has committed. */
  void answerAfterCommit(Caller caller, byte[] body);

  /**
   * Answers once every entry proposed so far has committed and a quorum has confirmed, after this
   * call, that this replica still leads.
   */
  void answerConfirmed(Caller caller, byte[] body);

  /**
   * Has the unanswered calls made again, as if the term had ended, once every entry proposed so far
   * has committed.
   */
  default void redirectCalls() {}

  /** Runs a job as one of the machine's events, when {@link #answerConfirmed} would answer. */
  void whenConfirmed(Runnable job);

  /**
   * The quota that a majority of the voters would allow without the others, or 0 if none could go.
   */
  default long majorityQuotaBytes() {
    return 0;
  }
}
