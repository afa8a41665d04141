package blackboard.core.health;

import blackboard.core.health.Health.GroupHealth;
import blackboard.wire.Group;
import blackboard.wire.control.NodeStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Compares one node's room with its partners'. Nodes that are alike fill together, and then none
 * may leave: the others would soon refuse writes too, with one copy fewer.
 */
public final class Capacities {
  /** A node has room while its replicas take less than this share of its capacity. */
  public static final double MOST_FILL = 0.9;

  /** A partner is larger if it has this many times the capacity. */
  private static final double LARGER = 1.25;

  private final Health health;
  private final NodeStatus own;
  private final List<GroupHealth> ownGroups;

  /** A follower may be far behind, so each group is weighed at its leader. */
  private final Map<Group, Long> leadersBytes = new HashMap<>();

  public Capacities(Health health, NodeStatus own) {
    this.health = health;
    this.own = own;
    ownGroups = health.groups().stream().filter(it -> it.placement().holds(own.node())).toList();
    for (NodeStatus node : health.nodes().values()) {
      node.replicas().stream()
          .filter(replica -> replica.leader() == node.node())
          .forEach(replica -> leadersBytes.merge(replica.group(), replica.sizeBytes(), Math::max));
    }
  }

  /** Whether its groups have outgrown the node, and each has a larger one. */
  public boolean isTooSmall() {
    return !fits(own)
        && ownPartitions().allMatch(group -> answering(group.voters()).anyMatch(this::isLarger));
  }

  /** Whether catching up would free much of the node's disk, since its groups have shrunk. */
  public boolean wouldShrink() {
    long heldBytes = staying(own).mapToLong(NodeStatus.Replica::sizeBytes).sum();
    return fits(own) && 2 * neededBytes(own) < heldBytes;
  }

  /**
   * Whether the node holds up some partition, and each of its groups has a current majority with
   * room without it.
   *
   * <p>A node asks this only once it is full, and counts no partner that is. So of two that fill at
   * the same moment, at least one finds the other full.
   *
   * @param cutOff the nodes that it cannot reach directly
   */
  public boolean isSpare(IntPredicate cutOff) {
    return ownPartitions().anyMatch(group -> group.voters().contains(own.node()))
        && ownGroups.stream()
            .allMatch(group ->
                2
                        * answering(group.voters())
                            .filter(
                                it -> isCurrent(group, it.node(), cutOff) && hasRoomFor(group, it))
                            .count()
                    > group.voters().size());
  }

  /** One that this leader cannot reach will follow the next. */
  private boolean isCurrent(GroupHealth group, int node, IntPredicate cutOff) {
    return group.current().contains(node)
        || (group.leader() == own.node() && cutOff.test(node) && group.sure().contains(node));
  }

  private boolean hasRoomFor(GroupHealth group, NodeStatus partner) {
    return partner.node() != own.node()
        && !partner.load().holdings().full()
        && fits(partner)
        && (group.group().equals(Group.CONTROL) || isLarger(partner));
  }

  private Stream<GroupHealth> ownPartitions() {
    return ownGroups.stream().filter(group -> !group.group().equals(Group.CONTROL));
  }

  private Stream<NodeStatus> answering(List<Integer> nodes) {
    return nodes.stream().map(health.nodes()::get).filter(Objects::nonNull);
  }

  private boolean isLarger(NodeStatus partner) {
    return capacityBytes(partner) > LARGER * capacityBytes(own);
  }

  private boolean fits(NodeStatus node) {
    return neededBytes(node) <= MOST_FILL * capacityBytes(node);
  }

  /** What a node will hold once it has caught up, and has deleted what has moved away. */
  private long neededBytes(NodeStatus node) {
    return staying(node)
        .mapToLong(it -> leadersBytes.getOrDefault(it.group(), it.sizeBytes()))
        .sum();
  }

  private Stream<NodeStatus.Replica> staying(NodeStatus node) {
    return node.replicas().stream()
        .filter(it ->
            health.map().placement(it.group()).filter(at -> at.holds(node.node())).isPresent());
  }

  private static long capacityBytes(NodeStatus node) {
    return node.load().holdings().capacityBytes();
  }
}
