package blackboard.wire.control;

import blackboard.wire.Group;
import java.util.List;

/**
 * How busy a node has lately been. Work is in thousandths of a core.
 *
 * @param work what its whole process uses
 * @param backlog tasks waiting in the partitions that it leads
 * @param leading the partitions that it has led for long enough to measure
 */
public record NodeLoad(int node, int cores, int work, long backlog, List<GroupLoad> leading) {
  public record GroupLoad(Group group, int work) {}
}
