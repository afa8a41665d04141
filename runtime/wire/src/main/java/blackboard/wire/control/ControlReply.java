package blackboard.wire.control;

import blackboard.wire.Group;
import blackboard.wire.codec.Since;
import blackboard.wire.space.RequestId.Moment;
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

  /** A reading of the leader's clock, by which to date the next copy of a change. */
  @Since(5)
  record Redate(Moment now) implements ControlReply {}

  record Current(ClusterMap map) implements ControlReply {}

  /** The revision is in the map from this version on. Its partitions may take a moment more. */
  record Deployed(SpaceSpec spec, long mapVersion) implements ControlReply {}

  /** The last revisions that changed the program, oldest first; the last one is what runs now. */
  record History(List<SpaceSpec> revisions) implements ControlReply {
    /** So many stay for good. Any before them are there for a while, for repeats of keyed calls. */
    public static final int LASTING = 10;

    /** Stands for lost revisions, which may have had any programs. No jar has its name. */
    public static SpaceSpec gapAfter(SpaceSpec last) {
      return new SpaceSpec(
          last.id(),
          last.name(),
          last.partitions(),
          last.traced(),
          last.firstVersion(),
          last.revision() + 1,
          "",
          last.layout(),
          List.of());
    }

    private static boolean isGap(SpaceSpec spec) {
      return spec.program().isEmpty();
    }

    /** Whether nobody knows which program ran before the present one. */
    public boolean hasGapBeforeLast() {
      return revisions.size() > 1 && isGap(revisions.get(revisions.size() - 2));
    }

    public List<SpaceSpec> known() {
      return knownFrom(0);
    }

    public List<SpaceSpec> lasting() {
      return knownFrom(Math.max(0, revisions.size() - LASTING));
    }

    private List<SpaceSpec> knownFrom(int index) {
      return revisions.stream().skip(index).filter(it -> !isGap(it)).toList();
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
