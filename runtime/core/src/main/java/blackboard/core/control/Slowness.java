package blackboard.core.control;

import blackboard.wire.Group;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells a slow node from a busy partition. Work is measured in time, so the same partition weighs
 * more on a slower machine. A node counts as slow by the factor by which even the lightest of its
 * busy partitions exceeds the median of its space.
 */
final class Slowness {
  /** A smaller space's median may be the very partition that is compared with it. */
  private static final int LEAST_PARTITIONS = 8;

  private final Map<Integer, Double> byNode = new HashMap<>();
  private final Map<Group, Integer> measuredAt = new HashMap<>();
  private final Loads loads;

  Slowness(Tally tally, Loads loads) {
    this.loads = loads;
    Map<Integer, List<Integer>> bySpace = new HashMap<>();
    List<Group> groups = tally.groups();
    for (Group group : groups) {
      bySpace.computeIfAbsent(group.space(), _ -> new ArrayList<>()).add(loads.work(group));
    }
    bySpace.values().forEach(works -> works.sort(null));
    for (Group group : groups) {
      List<Integer> works = bySpace.getOrDefault(group.space(), List.of());
      int median = works.size() < LEAST_PARTITIONS ? 0 : works.get(works.size() / 2);
      if (median > 0) {
        int node = tally.placement(group).leader();
        measuredAt.put(group, node);
        byNode.merge(node, Math.max(1, (double) loads.work(group) / median), Math::min);
      }
    }
  }

  /** The work that a partition would be if this node led it. */
  long workAt(Group group, int node) {
    Integer present = measuredAt.get(group);
    return Math.round(loads.work(group) * (present == null ? 1 : of(node) / of(present)));
  }

  private double of(int node) {
    return byNode.getOrDefault(node, 1.0);
  }
}
