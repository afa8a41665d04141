package blackboard.core.limits;

import blackboard.wire.control.ClusterMap;

/**
 * How quickly the cluster reacts.
 *
 * @param beatMillis how often a node shows its parent in the tree that it is alive
 * @param rebuildAfterMillis how long a node may be down before its replicas are rebuilt elsewhere
 * @param forgetAfterMillis how long a node that holds nothing may be down and stay a member
 * @param loadWindowMillis the time over which a node measures its load
 * @param movesPerNode the most moves that one node takes part in at once
 * @param mostMeshedNodes in a larger cluster, partitions reach each other through relays
 */
public record Tuning(
    long beatMillis,
    long rebuildAfterMillis,
    long forgetAfterMillis,
    long loadWindowMillis,
    int movesPerNode,
    int mostMeshedNodes) {
  public static final Tuning DEFAULT = new Tuning(1_000, 30_000, 3_600_000, 5_000, 3, 80);

  public Tuning {
    HostTimings.require(
        beatMillis <= loadWindowMillis, "a load is measured over at least one beat");
    HostTimings.require(movesPerNode > 0, "every node can take part in a move");
  }

  public Tuning withRebuildAfter(long millis) {
    return new Tuning(
        beatMillis, millis, forgetAfterMillis, loadWindowMillis, movesPerNode, mostMeshedNodes);
  }

  public boolean isLarge(ClusterMap map) {
    return map.members().size() > mostMeshedNodes;
  }

  /**
   * How long a node may be silent before it is marked down. It is longer than a child needs to go
   * round its parent, and longer still where a wrong verdict is news to a great many nodes.
   */
  public int silentBeats(ClusterMap map) {
    return isLarge(map) ? 15 : 5;
  }

  /** Long enough for an answer that is held back for a whole beat. */
  public long callMillis() {
    return 3 * beatMillis;
  }
}
