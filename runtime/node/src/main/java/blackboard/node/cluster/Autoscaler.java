package blackboard.node.cluster;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import blackboard.wire.Group;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeLoad;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Decides how many nodes a cluster should have. It grows quickly and shrinks slowly, a step at a
 * time and only towards a size that would not make it grow again.
 */
final class Autoscaler {
  private static final int READINGS_TO_GROW = 3;
  private static final int READINGS_TO_SHRINK = 12;

  /** The share of the nodes' capacity that tuples should use at most. */
  private static final double TARGET_FILL = 0.4;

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

  static double fill(List<NodeLoad> loads) {
    long capacityBytes = loads.stream().mapToLong(load -> load.holdings().capacityBytes()).sum();
    double heldBytes =
        loads.stream()
            .flatMap(load -> load.holdings().replicas().stream())
            .mapToLong(NodeLoad.GroupSize::sizeBytes)
            .sum();
    return heldBytes / Math.max(1, capacityBytes);
  }

  /**
   * A move that waits for a dead node or for room does not count: a new node may end it. Nor does
   * that of a group without a leader, which may never end.
   */
  static boolean isChanging(ControlReply.Moves moves, Supplier<List<Group>> leaderless) {
    ClusterMap map = moves.map();
    List<Group> moving = new ArrayList<>();
    map.forEachGroup((group, at) -> {
      if (!at.settled() && at.replicas().stream().allMatch(map::isUp)) {
        moving.add(group);
      }
    });
    moving.remove(Group.CONTROL);
    moving.removeAll(Set.copyOf(moves.homeless()));
    return !moving.isEmpty() && !Set.copyOf(leaderless.get()).containsAll(moving);
  }

  /** Which nodes to give up: always one of the largest zone and host, so that both stay even. */
  static List<Member> spare(List<Member> nodes, int count) {
    List<Member> staying = new ArrayList<>(nodes);
    List<Member> spare = new ArrayList<>();
    while (spare.size() < count) {
      Map<String, Long> zoneSizes =
          staying.stream().collect(groupingBy(member -> member.profile().zone(), counting()));
      Map<String, Long> hostSizes =
          staying.stream().collect(groupingBy(member -> member.profile().host(), counting()));
      Member last =
          Collections.max(
              staying,
              Comparator.<Member>comparingLong(m -> zoneSizes.getOrDefault(m.profile().zone(), 0L))
                  .thenComparingLong(m -> hostSizes.getOrDefault(m.profile().host(), 0L))
                  .thenComparingInt(Member::id));
      staying.remove(last);
      spare.add(last);
    }
    return spare;
  }

  /**
   * Takes one reading, and returns the number of nodes to have now.
   *
   * @param partitions how many there are in all: a node beyond that would have nothing to lead
   * @param mostReplicas the most that any space has asked for
   */
  int read(int nodes, int partitions, int mostReplicas, List<NodeLoad> loads) {
    // Of what it should be, whichever is scarcer.
    double use = Math.max(cpu(loads) / policy.targetCpu(), fill(loads) / TARGET_FILL);
    long backlog = backlog(loads);
    int needed = (int) Math.ceil(nodes * use);
    boolean high = use > 1.2 || backlog > policy.backlogPerNode() * nodes;
    // A node that has not reported, as after a change of control leader, is not known to be idle.
    boolean low =
        loads.size() >= nodes
            && needed < nodes
            && use < 0.6
            && backlog < policy.backlogPerNode() * nodes / 10;
    highReadings = high ? highReadings + 1 : 0;
    lowReadings = low ? lowReadings + 1 : 0;
    int wanted = nodes;
    if (highReadings >= READINGS_TO_GROW && nodes < partitions) {
      wanted = Math.min(partitions, Math.clamp(needed, nodes + Math.ceilDiv(nodes, 4), 2 * nodes));
    } else if (lowReadings >= READINGS_TO_SHRINK) {
      wanted = Math.max(needed, nodes - Math.ceilDiv(nodes, 4));
    }
    // Only an operator lowers the replicas that a space has asked for.
    if (mostReplicas > ClusterMap.USUAL_REPLICAS) {
      wanted = Math.max(wanted, mostReplicas);
    }
    wanted = Math.clamp(wanted, policy.leastNodes(), policy.mostNodes());
    if (wanted != nodes) {
      highReadings = 0;
      lowReadings = 0;
    }
    return wanted;
  }
}
