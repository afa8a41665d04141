package blackboard.core.health;

import blackboard.core.health.Health.GroupHealth;
import blackboard.wire.Group;
import blackboard.wire.control.NodeStatus;
import java.util.List;
import java.util.Optional;

/** Frees the groups that wait for no node, but only for an operator to accept a loss. */
public final class LossAcceptance {
  private LossAcceptance() {}

  /** A removal of no nodes. Whoever carries it out plans again until no group is left waiting. */
  public static Removal plan(Health health) {
    Optional<ControlFounding> founding = ControlFounding.plan(health, List.of());
    if (founding.isPresent() && founding.get().word().isPresent()) {
      // The next plan has the partitions.
      return new Removal(
          founding.get().word().stream().toList(),
          founding.get().founder().stream().toList(),
          List.of(Group.CONTROL),
          List.of());
    }
    List<GroupHealth> waiting =
        health.groups().stream().filter(GroupHealth::needsLossAccepted).toList();
    return new Removal(
        waiting.stream().map(GroupHealth::bestLog).toList(),
        waiting.stream().flatMap(it -> it.answering().stream()).distinct().sorted().toList(),
        waiting.stream()
            .filter(it -> !it.group().equals(Group.CONTROL) || hasNewestMap(it, health))
            .map(GroupHealth::group)
            .toList(),
        List.of());
  }

  /**
   * The control group may elect as soon as one replica has accepted, and goes on from its leader's
   * map. So while some replica's map is old, the word only has them fetch the newest.
   */
  private static boolean hasNewestMap(GroupHealth control, Health health) {
    long newest =
        health.nodes().values().stream().mapToLong(NodeStatus::mapVersion).max().orElse(0);
    return health.nodes().values().stream()
        .allMatch(it -> it.mapVersion() == newest || !control.answering().contains(it.node()));
  }
}
