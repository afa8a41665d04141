package blackboard.wire.memory;

/** The heap that partitions take while they are empty, as measured with 3,000 on three nodes. */
public final class PartitionCosts {
  public static final long REPLICA_BYTES = 12 << 10;

  /** So much is a part of any idle node, and is not charged. */
  static final long FREE_BYTES = 4 << 20;

  private PartitionCosts() {}

  /** What leading adds to a replica. It has a place for a channel to and from each partition. */
  public static long leaderBytes(int partitions) {
    return (28 << 10) + 8L * partitions;
  }
}
