package blackboard.core.mesh;

import blackboard.wire.FormatLevel;
import blackboard.wire.control.Incarnation;
import blackboard.wire.control.MemberStanding;
import blackboard.wire.control.NodeReply.Verdict;
import java.util.List;
import java.util.Optional;

/** What the links need to know of this node and of the others. Every call is on the loop thread. */
public interface Peers {
  /** In place of the incarnation of a node that the map lacks. */
  long UNKNOWN = -1;

  /** Who this node is. */
  Incarnation incarnation();

  /** The cluster's level, as far as this node has heard. Any thread may ask. */
  default FormatLevel level() {
    return FormatLevel.NEWEST;
  }

  /** Whether it has yet to hear that the cluster has reached the floor. */
  default boolean isBelowFloor() {
    return false;
  }

  /** Which incarnation of a node is the member; see {@link Incarnation#since}. */
  default long since(int node) {
    return UNKNOWN;
  }

  default Verdict judge(Incarnation peer) {
    return new Verdict(MemberStanding.MEMBER, incarnation(), 0);
  }

  /** Whether a peer has yet to learn from the map that its folder may be an old one. */
  default boolean isUnawareOfItsAge(Incarnation peer) {
    return false;
  }

  /** A peer says that this node is no member. */
  default void heed(Verdict verdict) {}

  /** Whether the map has a member at the address that it gives. */
  default boolean isListed(Incarnation peer) {
    return false;
  }

  /** Where a node listens, as {@code host:port}. */
  Optional<String> address(int node);

  /** Whether a node runs on the same machine as this one. */
  default boolean sharesMachine(int node) {
    return false;
  }

  /** The ids of all nodes. */
  default List<Integer> nodes() {
    return List.of();
  }

  /** Whether the control group hears from a node, as far as this one knows. */
  default boolean isUp(int node) {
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

  /**
   * The others that are up in the row or column which this node shares with one, if any. Nodes that
   * joined together are far apart in the list, since they may die together.
   */
  default List<Integer> lineWith(int node) {
    return List.of();
  }

  /** Why the node has no room for more tuples, in words for a user, or empty if it has. */
  default Optional<String> full() {
    return Optional.empty();
  }

  /** Something that an operator may want in the node's log. */
  void note(String event);
}
