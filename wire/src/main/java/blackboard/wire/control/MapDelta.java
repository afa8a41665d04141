package blackboard.wire.control;

import blackboard.wire.Group;
import blackboard.wire.space.SpaceSpec;
import java.util.List;

/** The edits that turn the map before {@code version} into that version. */
public record MapDelta(long version, List<Edit> edits) {
  /** One change to the map. */
  public sealed interface Edit {}

  public record PutMember(Member member) implements Edit {}

  public record RemoveMember(int node) implements Edit {}

  public record AddSpace(ClusterMap.Space space) implements Edit {}

  public record ReviseSpace(SpaceSpec spec) implements Edit {}

  public record DropSpace(int space) implements Edit {}

  public record Place(Group group, Placement placement) implements Edit {}

  /** The control group has a new leader, which has heard no reports yet. */
  public record NewTerm(long term) implements Edit {}
}
