package blackboard.wire.control;

import blackboard.wire.Group;
import blackboard.wire.codec.Since;
import java.util.List;

/**
 * How busy and how full a node has lately been. Work is in thousandths of a core.
 *
 * @param work what its whole process uses
 * @param backlog tasks waiting in the partitions that it leads
 * @param leading the partitions that it has led for long enough to measure
 * @param stolenPercent the share of the last ten seconds or so in which its machine stood still
 */
public record NodeLoad(
    int node,
    int cores,
    int work,
    long backlog,
    List<GroupLoad> leading,
    Holdings holdings,
    @Since(8) int stolenPercent) {
  public NodeLoad(
      int node, int cores, int work, long backlog, List<GroupLoad> leading, Holdings holdings) {
    this(node, cores, work, backlog, leading, holdings, 0);
  }

  /**
   * The tuples that a node holds.
   *
   * @param capacityBytes the most that both its heap and its disk could take
   * @param full whether it refuses writes, which it may do well below its capacity
   * @param leaving whether it is being drained, and its disk knows that or is full
   * @param stuck unused, since a node whose disk hangs withdraws; level 4 has the field
   */
  public record Holdings(
      long capacityBytes,
      boolean full,
      boolean leaving,
      boolean stuck,
      List<GroupSize> replicas,
      Spare spare) {
    private static final int NOISE_OF_CAPACITY = 50;

    public boolean isFullFor(int space) {
      return full && (spare.bytes() == 0 || spare.fullSpaces().contains(space));
    }

    /** A node reports again once its sizes have changed by more than this. */
    public long noiseBytes() {
      return capacityBytes / NOISE_OF_CAPACITY;
    }
  }

  /** What any other space could still add to a node that is full only for these spaces. */
  public record Spare(long bytes, List<Integer> fullSpaces) {
    public static final Spare NONE = new Spare(0, List.of());
  }

  public record GroupSize(Group group, long sizeBytes) {}

  public record GroupLoad(Group group, int work) {}
}
