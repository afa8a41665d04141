package blackboard.core.host;

import blackboard.core.mesh.Loop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The voters that have lately joined one group, and would be slow to lead it. */
final class Newcomers {
  /** One has practised by then, and its node has compiled what a follower does. */
  private static final long NEW_NANOS = 30_000_000_000L;

  private final Loop loop;
  private final Map<Integer, Long> joinedNanos = new HashMap<>();

  Newcomers(Loop loop) {
    this.loop = loop;
  }

  void noteVoters(List<Integer> before, List<Integer> now) {
    joinedNanos.keySet().retainAll(now);
    now.stream()
        .filter(node -> !before.isEmpty() && !before.contains(node))
        .forEach(node -> joinedNanos.put(node, loop.nanos()));
  }

  boolean include(int node) {
    Long since = joinedNanos.get(node);
    return since != null && loop.nanos() - since < NEW_NANOS;
  }
}
