package blackboard.core.host;

import blackboard.core.machine.Allowance;
import blackboard.core.machine.Caller;
import blackboard.wire.Group;
import blackboard.wire.control.Incarnation;
import blackboard.wire.control.Standing;
import java.util.List;
import java.util.Optional;

/** What a host needs from the node around it. Every call is on the loop thread. */
public interface Owner {
  /** In place of the incarnation of a node that the map lacks. */
  long UNKNOWN = -1;

  /** Who this node is. */
  Incarnation incarnation();

  /** Which incarnation of a node is the member; see {@link Incarnation#since}. */
  default long since(int node) {
    return UNKNOWN;
  }

  default Standing standing(Incarnation peer) {
    return Standing.MEMBER;
  }

  /** A peer says that this node is no member. */
  default void dismiss(Standing standing) {}

  /** Where a node listens, as {@code host:port}. */
  Optional<String> address(int node);

  /** The ids of all nodes. */
  default List<Integer> nodes() {
    return List.of();
  }

  /** Whether the control group hears from a node, as far as this one knows. */
  default boolean isUp(int node) {
    return true;
  }

  /** The nodes thought to hold a group's replicas, the likeliest leader first. */
  List<Integer> replicas(Group group);

  /** Whether a group may have finished a later move, after which this node deleted a replica. */
  default boolean hasMovedSince(Group group, long reachedEpoch) {
    return true;
  }

  /** Whether the cluster has so many nodes that small ones share their machines by the hundred. */
  default boolean isLargeCluster() {
    return false;
  }

  /**
   * The nodes that should pass on posts for another, the better first; none to send them direct.
   */
  default List<Integer> relays(int node) {
    return List.of();
  }

  /** Why the node has no room for more tuples, in words for a user, or empty if it has. */
  default Optional<String> full() {
    return Optional.empty();
  }

  /** How large a local replica may grow. */
  default Allowance allowance(Group group) {
    return Allowance.UNLIMITED;
  }

  /** A call to the node itself, from a client or another node. */
  void call(Caller caller, byte[] body);

  /** A local replica's leader, members or sureness has changed. */
  void changed(Group group);

  /** Something that an operator may want in the node's log. */
  void note(String event);
}
