package blackboard.core.progress;

import blackboard.wire.space.PartitionTable;
import java.util.stream.IntStream;

/**
 * The shape of one tier's tree, which has partition 0 at its root, and then the tier's other
 * partitions in their order.
 */
public final class ReportTree {
  private static final int FAN_OUT = 32;

  /**
   * A space in tiers with no more partitions than this reports straight to its coordinator. Each
   * level of a tree costs a probe a hop, and a report the wait for a busy partition's commit.
   */
  private static final int MOST_UNRELAYED = 256;

  private final int fanOut;
  private final int beforeFirst;
  private final int end;

  ReportTree(PartitionTable table, int tier) {
    fanOut = table.tiers() > 1 && table.partitions() <= MOST_UNRELAYED ? MOST_UNRELAYED : FAN_OUT;
    beforeFirst = Math.max(0, table.first(tier) - 1);
    end = table.first(tier + 1);
  }

  /** The partitions that report to one, in all tiers. */
  public static IntStream childrenOf(int partition, PartitionTable table) {
    return IntStream.range(0, table.tiers())
        .filter(tier -> partition == 0 || tier == table.tierOf(partition))
        .mapToObj(tier -> new ReportTree(table, tier))
        .flatMapToInt(tree ->
            IntStream.range(0, tree.childCount(partition))
                .map(i -> tree.firstChild(partition) + i));
  }

  int parentOf(int member) {
    int parentsPlace = (member - beforeFirst - 1) / fanOut;
    return parentsPlace <= 0 ? 0 : beforeFirst + parentsPlace;
  }

  int firstChild(int member) {
    return beforeFirst + (member == 0 ? 0 : member - beforeFirst) * fanOut + 1;
  }

  int childCount(int member) {
    return Math.clamp(end - firstChild(member), 0, fanOut);
  }
}
