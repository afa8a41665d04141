package blackboard.core.agent;

import blackboard.core.partition.Partition;
import blackboard.core.room.SpaceDelays;
import blackboard.wire.Group;
import blackboard.wire.space.Reply;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What a node measures only for its own metrics. It never leaves the process, so it is no format.
 *
 * @param groupsDown those of which no node is up, as far as this one knows
 */
public record Readings(
    int groups, int groupsDown, long diskUsedBytes, long diskFreeBytes, List<Space> spaces) {
  /**
   * A space that has replicas here.
   *
   * @param quotaBytes what those may hold, while the other spaces keep their present sizes
   */
  public record Space(
      String name, long heldBytes, long quotaBytes, SpaceDelays delays, List<Partition> replicas) {
    /** The age of each bag's oldest tuple at the leaders here. This walks through those bags. */
    public Map<String, Long> bagAgesMillis() {
      var ages = new TreeMap<String, Long>();
      for (Partition replica : replicas) {
        replica.bagAgesMillis().forEach((bag, millis) -> ages.merge(bag, millis, Math::max));
      }
      return ages;
    }

    /** What a partition's leader here has last published. */
    public Optional<Reply.Stats> lastFigures(Group group) {
      return replicas.stream()
          .filter(replica -> replica.group().equals(group))
          .findAny()
          .flatMap(Partition::lastFigures);
    }
  }
}
