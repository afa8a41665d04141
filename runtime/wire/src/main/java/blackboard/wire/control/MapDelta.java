package blackboard.wire.control;

import blackboard.wire.FormatLevel;
import blackboard.wire.Group;
import blackboard.wire.access.Grant;
import blackboard.wire.codec.Since;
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

  /** Takes away a space, or its remains. */
  public record DropSpace(int space) implements Edit {}

  public record Place(Group group, Placement placement) implements Edit {}

  /** The control group has a new leader, which has heard no reports yet. */
  public record NewTerm(long term) implements Edit {}

  /** The member that has just been put is a new incarnation. */
  public record Admit(Roll.Admission admission) implements Edit {}

  /** See {@link Roll.Removal}. Putting the member as one that is not draining takes this back. */
  public record Expel(int node, boolean atOnce) implements Edit {}

  public record KeepRemains(Roll.Remains remains) implements Edit {}

  public record Replicate(ClusterMap.Replication replication) implements Edit {}

  public record Spend(SpentVersions.Name name) implements Edit {}

  @Since(5)
  public record RaiseLevel(FormatLevel level) implements Edit {}

  @Since(5)
  public record AddToken(Grant grant) implements Edit {}

  @Since(5)
  public record RevokeToken(String name) implements Edit {}

  @Since(7)
  public record Protect(int space, boolean isProtected) implements Edit {}

  @Since(7)
  public record Promote(int space, Promotion how) implements Edit {}

  @Since(8)
  public record Depart(Departure departure) implements Edit {}

  @Since(8)
  public record AgeDepartures(int minutes) implements Edit {}
}
