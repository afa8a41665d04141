package blackboard.core.health;

import blackboard.wire.Group;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeRequest.BestLog;
import blackboard.wire.control.NodeRequest.Heir;
import blackboard.wire.control.NodeStatus;
import blackboard.wire.control.Placement;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Founds a control group anew that has lost every replica, from the newest map that is left. Two
 * founders would split the cluster, so every other member must show that it has founded none.
 *
 * @param awaited the members that have yet to show that
 * @param word what the founder must be told, unless some are awaited
 */
record ControlFounding(List<Integer> awaited, Optional<BestLog> word) {
  /** Empty if the control group has a replica to go on from without these nodes. */
  static Optional<ControlFounding> plan(Health health, Collection<Integer> gone) {
    List<Integer> out = health.withShutOut(gone);
    Health.GroupHealth control = health.groups().getFirst();
    // The first map's group has yet to write its first entry.
    if (!control.isLostWithout(out) || health.map().version() <= 1) {
      return Optional.empty();
    }
    List<Member> rest =
        health.map().members().stream().filter(it -> !out.contains(it.id())).toList();
    List<Integer> awaited =
        rest.stream().map(Member::id).filter(it -> !showsItsReplicas(health, it)).toList();
    // It has no live parent in the tree, so it looks for the control group itself.
    Optional<Member> founder = rest.stream().min(Comparator.comparingInt(Member::slot));
    return Optional.of(
        new ControlFounding(
            awaited, founder.filter(_ -> awaited.isEmpty()).map(it -> word(health, it.id()))));
  }

  private static boolean showsItsReplicas(Health health, int node) {
    NodeStatus status = health.nodes().get(node);
    return status != null && status.fitness().unfit().isEmpty();
  }

  private static BestLog word(Health health, int founder) {
    Optional<NodeStatus.Replica> own =
        health.nodes().values().stream()
            .filter(it -> it.node() == founder)
            .flatMap(it -> it.replicas().stream())
            .filter(it -> it.group().equals(Group.CONTROL))
            .findAny();
    // A later epoch than the map's keeps the replica until the map has followed.
    long epoch = health.map().control().epoch() + 1;
    var alone = new Placement(epoch, List.of(founder), List.of(), epoch, List.of());
    return new BestLog(
        Group.CONTROL,
        own.map(NodeStatus.Replica::lastTerm).orElse(0L),
        own.map(NodeStatus.Replica::lastIndex).orElse(0L),
        Optional.of(new Heir(founder, alone)));
  }

  Optional<Integer> founder() {
    return word.flatMap(BestLog::heir).map(Heir::node);
  }
}
