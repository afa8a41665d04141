package blackboard.wire.control;

import blackboard.wire.Group;
import blackboard.wire.space.SpaceSpec;
import java.util.List;

/** The control group's reply to a {@link ControlRequest}. */
public sealed interface ControlReply {
  /** The request changed nothing. */
  record Refused(Why why, String message) implements ControlReply {}

  /** The kinds of refusal. */
  enum Why {
    /** The request is wrong, and will stay wrong. */
    INVALID,
    /** There is no such space, program or node. */
    NOT_FOUND,
    /** Someone else changed the space first; get the map and decide again. */
    CONFLICT,
    /** Send it again soon. */
    NOT_YET
  }

  /** The change is in the map from this version on. */
  record Done(long mapVersion) implements ControlReply {}

  record Current(ClusterMap map) implements ControlReply {}

  /** The revision is in the map from this version on. Its partitions may take a moment more. */
  record Deployed(SpaceSpec spec, long mapVersion) implements ControlReply {}

  /** The last revisions that changed the program, oldest first; the last one is what runs now. */
  record History(List<SpaceSpec> revisions) implements ControlReply {
    /** So many stay for good. Any before them are there for a while, for repeats of keyed calls. */
    public static final int LASTING = 10;

    public List<SpaceSpec> lasting() {
      return revisions.subList(Math.max(0, revisions.size() - LASTING), revisions.size());
    }
  }

  record Jar(byte[] bytes) implements ControlReply {}

  /**
   * The map, and whether the leader has no further moves in mind for now.
   *
   * @param homeless the groups that need another replica, for which no node has room
   */
  record Moves(ClusterMap map, boolean planned, List<Group> homeless) implements ControlReply {}

  /** The last report of each node that is up. */
  record Loads(List<NodeLoad> nodes) implements ControlReply {}

  record Joined(int node, ClusterMap map) implements ControlReply {}

  record Followed(NodeReply news) implements ControlReply {}
}
