package blackboard.core.mesh;

import blackboard.core.machine.Allowance;
import blackboard.core.raft.Message;
import blackboard.wire.Envelope;
import blackboard.wire.Group;
import blackboard.wire.codec.Since;

/** What one node says to another. */
public sealed interface PeerMessage {
  /** Whether its sender needs to know soon if it does not arrive; see {@link BeatPlan}. */
  default boolean isUrgent() {
    return !(this instanceof Post
        || this instanceof Hint
        || this instanceof Knock
        || this instanceof Invitation
        || this instanceof Doubt
        || this instanceof Enveloped(Envelope.Answer _));
  }

  /** From one replica of a group to another. */
  record ForReplica(Group group, Message message) implements PeerMessage {}

  /**
   * From one group's leader to another's.
   *
   * @param origin the node that first sent it
   * @param hops how many nodes have passed it on
   * @param lingerMillis how long it may wait at each node for others to share its frame
   */
  record Post(Group from, Group to, int origin, int hops, int lingerMillis, byte[] body)
      implements PeerMessage {
    public Post onward() {
      return new Post(from, to, origin, hops + 1, lingerMillis, body);
    }
  }

  /** Where to send the next post for a group; 0 if the sender does not know either. */
  record Hint(Group group, int leader) implements PeerMessage {}

  /** A post, a hint or an invitation, to be passed on to another node. */
  record Relayed(int node, PeerMessage message) implements PeerMessage {}

  /** A message on its way round a cut link; see {@link Detours}. */
  record Detoured(int from, int to, PeerMessage message) implements PeerMessage {}

  /**
   * Asks whether a detour leads through, or says that it does.
   *
   * @param insists whether the node in between should open a link for it, even in a large cluster
   */
  record Knock(boolean answer, boolean insists) implements PeerMessage {}

  /** The sender could not reach this node for a while, and may have dropped answers. */
  record Reconnected() implements PeerMessage {}

  /** From a follower to its leader. */
  record Allows(Group group, Allowance allowance) implements PeerMessage {}

  /** A call from the node itself, or the answer to one. */
  record Enveloped(Envelope envelope) implements PeerMessage {}

  /** The sender goes round a cut link through this node. */
  record Bridge(int node) implements PeerMessage {}

  /** From a leader to a member that is behind: the size of its rows, as of a committed entry. */
  record Holds(Group group, long index, long sizeBytes) implements PeerMessage {}

  /** From a member that has room for the leader's state, but not for those before it. */
  record WantsImage(Group group) implements PeerMessage {}

  /** The sender was asked to stop, and is about to. */
  @Since(5)
  record Stopping() implements PeerMessage {}

  /** This node, which sent it by a relay, would like to be dialled. */
  @Since(8)
  record Invitation(int node) implements PeerMessage {}

  /** The sender has missed a beat of this node, whose row or column it shares with the receiver. */
  @Since(8)
  record Doubt(int node) implements PeerMessage {}
}
