package blackboard.wire.memory;

/** The heap that partitions take while they are empty, as measured with 3,000 on three nodes. */
public final class PartitionCosts {
  public static final long REPLICA_BYTES = 12 << 10;

  /** So much is a part of any idle node, and is not charged. */
  public static final long FREE_BYTES = 4 << 20;

  private PartitionCosts() {}

  /** What leading adds to a replica. In a larger space it has more channels. */
  public static long leaderBytes(int partitions) {
    return (28 << 10) + 8L * partitions;
  }

  /** A node's share of a space, while one other node is down. */
  public static long shareOf(int partitions, int replicas, int nodes) {
    return REPLICA_BYTES * partitions * Math.min(replicas, nodes) / nodes
        + leaderBytes(partitions) * partitions / Math.max(1, nodes - 1);
  }
}
