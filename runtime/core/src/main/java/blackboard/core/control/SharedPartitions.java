package blackboard.core.control;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How many of a space's partitions each two nodes share, and so would stop by failing together.
 * Groups of five outlive any two nodes, and are not counted.
 */
final class SharedPartitions {
  private record Pair(int low, int high) {
    static Pair of(int one, int other) {
      return new Pair(Math.min(one, other), Math.max(one, other));
    }
  }

  private final Map<Pair, Integer> shared = new HashMap<>();
  private final int limit;

  /** The limit is just under a quarter, or else a little over the least that so few nodes allow. */
  SharedPartitions(int partitions, int nodes) {
    int even = Math.ceilDiv(3 * partitions, Math.max(1, nodes * (nodes - 1) / 2));
    limit = Math.max(Math.ceilDiv(partitions, 4) - 1, even + 1);
  }

  void count(List<Integer> replicas, int sign) {
    if (replicas.size() == 3) {
      for (int i = 0; i < 3; i++) {
        shared.merge(Pair.of(replicas.get(i), replicas.get((i + 1) % 3)), sign, Integer::sum);
      }
    }
  }

  /** By how much the worst pair is over the limit. */
  int excess() {
    return Math.max(0, shared.values().stream().mapToInt(count -> count).max().orElse(0) - limit);
  }

  /** Whether a node shares too much with another of a group's replicas. */
  boolean isOver(List<Integer> replicas, int node) {
    return replicas.size() == 3 && replicas.stream().anyMatch(peer -> of(node, peer) > limit);
  }

  /** Whether one node may take another's place among these replicas. */
  boolean allows(List<Integer> replicas, int from, int to) {
    return replicas.size() != 3
        || replicas.stream().allMatch(other -> other == from || of(other, to) < limit);
  }

  private int of(int one, int other) {
    return shared.getOrDefault(Pair.of(one, other), 0);
  }
}
