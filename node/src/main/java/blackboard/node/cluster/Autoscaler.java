package blackboard.node.cluster;

import blackboard.wire.control.NodeLoad;
import java.util.List;

/**
 * Decides how many nodes a cluster should have. It grows quickly and shrinks slowly, a step at a
 * time and only towards a size that would not make it grow again.
 */
final class Autoscaler {
  private static final int READINGS_TO_GROW = 3;
  private static final int READINGS_TO_SHRINK = 12;

  /**
   * An operator's bounds.
   *
   * @param targetCpu the share of the nodes' cores that should be busy, from 0 to 1
   * @param backlogPerNode more waiting tasks than this call for more nodes
   */
  record Policy(int leastNodes, int mostNodes, double targetCpu, long backlogPerNode) {}

  private final Policy policy;
  private int highReadings;
  private int lowReadings;

  Autoscaler(Policy policy) {
    this.policy = policy;
  }

  static double cpu(List<NodeLoad> loads) {
    long cores = loads.stream().mapToLong(NodeLoad::cores).sum();
    return loads.stream().mapToLong(NodeLoad::work).sum() / 1000.0 / Math.max(1, cores);
  }

  static long backlog(List<NodeLoad> loads) {
    return loads.stream().mapToLong(NodeLoad::backlog).sum();
  }

  /**
   * Takes one reading, and returns the number of nodes to have now.
   *
   * @param partitions how many there are in all: a node beyond that would have nothing to lead
   */
  int read(int nodes, int partitions, List<NodeLoad> loads) {
    double cpu = cpu(loads);
    long backlog = backlog(loads);
    int needed = (int) Math.ceil(nodes * cpu / policy.targetCpu());
    boolean high = cpu > 1.2 * policy.targetCpu() || backlog > policy.backlogPerNode() * nodes;
    // A node that has not reported, as after a change of control leader, is not known to be idle.
    boolean low =
        loads.size() >= nodes
            && needed < nodes
            && cpu < 0.6 * policy.targetCpu()
            && backlog < policy.backlogPerNode() * nodes / 10;
    highReadings = high ? highReadings + 1 : 0;
    lowReadings = low ? lowReadings + 1 : 0;
    int wanted = nodes;
    if (highReadings >= READINGS_TO_GROW && nodes < partitions) {
      wanted = Math.min(partitions, Math.clamp(needed, nodes + Math.ceilDiv(nodes, 4), 2 * nodes));
    } else if (lowReadings >= READINGS_TO_SHRINK) {
      wanted = Math.max(needed, nodes - Math.ceilDiv(nodes, 4));
    }
    wanted = Math.clamp(wanted, policy.leastNodes(), policy.mostNodes());
    if (wanted != nodes) {
      highReadings = 0;
      lowReadings = 0;
    }
    return wanted;
  }
}
