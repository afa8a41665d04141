package blackboard.core.machine;

import blackboard.wire.Group;
import java.util.Optional;

/**
 * What a leading machine may do during one term, from within its own methods. After the term ends
 * every call is ignored.
 */
public interface Leadership {
  long term();

  /** Why some follower that answers has no room for more tuples, in words for a user, or empty. */
  Optional<String> followerFull();

  /** Appends an entry to the group's log. */
  void propose(byte[] entry);

  /** Sends to another group's leader now. Only for facts that are already committed. */
  void send(Group to, byte[] body);

  /** Sends once every entry proposed so far has committed, in the order of these calls. */
  void sendAfterCommit(Group to, byte[] body);

  /** Answers once every entry proposed so far has committed. */
  void answerAfterCommit(Caller caller, byte[] body);

  /**
   * Answers once every entry proposed so far has committed and a quorum has confirmed, after this
   * call, that this replica still leads.
   */
  void answerConfirmed(Caller caller, byte[] body);
}
