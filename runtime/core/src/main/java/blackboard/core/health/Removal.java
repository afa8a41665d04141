package blackboard.core.health;

import blackboard.core.health.Health.GroupHealth;
import blackboard.wire.Group;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeRequest.Abandon;
import blackboard.wire.control.NodeRequest.BestLog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;

/**
 * What it takes, at one moment, to give up on nodes that are gone for good. A group can come to
 * wait for them later, so whoever removes them plans again until they are no longer members.
 *
 * @param waiting the groups to be told that the nodes are gone
 * @param survivors the nodes that hold those groups' other replicas, all of which must hear
 * @param risky those of the groups that may have saved data only on the nodes
 * @param obstacles why some other group cannot be freed, in words for a user
 */
public record Removal(
    List<BestLog> waiting, List<Integer> survivors, List<Group> risky, List<String> obstacles) {

  public static Removal plan(Health health, Collection<Integer> gone) {
    return plan(health, gone, Map.of());
  }

  /**
   * Plans on an operator's word that no disk was restored.
   *
   * @param intact by node, the unsure replicas that then hold all that they have acknowledged
   */
  public static Removal plan(
      Health health, Collection<Integer> gone, Map<Integer, List<Group>> intact) {
    List<BestLog> waiting = new ArrayList<>();
    TreeSet<Integer> survivors = new TreeSet<>();
    List<Group> risky = new ArrayList<>();
    List<String> obstacles = new ArrayList<>();
    Optional<ControlFounding> founding = ControlFounding.plan(health, gone);
    founding.ifPresent(it -> {
      risky.add(Group.CONTROL);
      it.word().ifPresent(waiting::add);
      it.founder().ifPresent(survivors::add);
      if (!it.awaited().isEmpty()) obstacles.add(alsoWaits(health, Group.CONTROL, it.awaited()));
    });
    for (GroupHealth group : health.groups()) {
      if (!group.mayWaitFor(gone)
          || (founding.isPresent() && group.group().equals(Group.CONTROL))) {
        continue;
      }

      List<Integer> rest = group.voters().stream().filter(node -> !gone.contains(node)).toList();
      // If those are no majority, the gone may have taken in a newcomer or put them out, unseen.
      boolean outnumbered = 2 * rest.size() <= group.voters().size();
      TreeSet<Integer> silent = new TreeSet<>(rest);
      if (outnumbered || group.isBeyondItsLogs()) {
        silent.addAll(group.learners());
        silent.addAll(group.placement().holders());
      }
      silent.removeIf(node -> gone.contains(node) || health.nodes().containsKey(node));
      // One that is no member can be neither started nor named.
      silent.removeIf(node -> health.map().member(node).isEmpty());
      if (!silent.isEmpty() && (group.isBeyondItsLogs() || !group.hasSureMajorityWithout(gone))) {
        obstacles.add(alsoWaits(health, group.group(), silent));
      } else if (group.bestLog().heir().isPresent()) {
        if (isHeirCertain(group, gone)) {
          waiting.add(group.bestLog());
          survivors.add(group.bestLog().heir().orElseThrow().node());
        }
        risky.add(group.group());
      } else if (!group.blank()
          && !group.isLostWithout(gone)
          && group.answering().containsAll(rest)) {
        // A voter that has yet to open its replica would not hear. The next plan has its group.
        waiting.add(group.bestLog());
        survivors.addAll(group.answering());
        GroupHealth trusted =
            group.trusting(node -> intact.getOrDefault(node, List.of()).contains(group.group()));
        if (trusted.couldLoseDataWithout(gone)
            || trusted.mayHaveGrownWithout(gone)
            || (outnumbered && !group.placement().replicas().containsAll(rest))) {
          risky.add(group.group());
        }
      }
    }
    return new Removal(waiting, List.copyOf(survivors), risky, obstacles);
  }

  private static String alsoWaits(Health health, Group group, Collection<Integer> nodes) {
    return "%s also waits for %s. Start what can be started, and name the rest in one command"
        .formatted(health.map().describe(group), Health.name(nodes));
  }

  /** A holder that has yet to open its replica may have a better log. The next plan will show. */
  private static boolean isHeirCertain(GroupHealth group, Collection<Integer> gone) {
    return group.placement().holders().stream()
        .allMatch(node -> gone.contains(node) || group.answering().contains(node));
  }

  /**
   * The partitions that only these nodes could bring back. They hold up no removal, since their
   * spaces can be dropped only once the control group is free, and they never start again empty.
   */
  public static List<Group> lost(Health health, Collection<Integer> gone) {
    List<Group> lost = health.lostWithout(gone);
    return health.groups().stream()
        .filter(group -> group.mayWaitFor(gone))
        .map(GroupHealth::group)
        .filter(lost::contains)
        .toList();
  }

  /**
   * What is left of a removal once some of its nodes have come back. A group takes back a node that
   * has its best log. Any other that was told, and still has no leader, is told again: a survivor
   * may have lost the word, and the node holds nothing that the survivors lack.
   */
  public static Removal resume(Health health, Collection<Integer> gone, Collection<Group> told) {
    Health without =
        Health.of(
            health.map(),
            health.nodes().values().stream().filter(it -> !gone.contains(it.node())).toList());
    Removal all = plan(without, gone);
    List<BestLog> waiting =
        health.groups().stream()
            .filter(group -> told.contains(group.group()) && group.mayWaitFor(gone))
            // Or they could elect one of themselves, beside the survivors' leader.
            .filter(group ->
                2 * group.answering().stream().filter(gone::contains).count()
                    <= group.voters().size())
            .map(GroupHealth::bestLog)
            .filter(all.waiting::contains)
            .toList();
    return new Removal(
        waiting, waiting.isEmpty() ? List.of() : all.survivors, List.of(), List.of());
  }

  /** What the survivors must be told. */
  public Abandon word(Health health, List<Integer> gone) {
    List<String> running =
        health.map().members().stream()
            .filter(it -> health.nodes().containsKey(it.id()) && !gone.contains(it.id()))
            .map(Member::address)
            .toList();
    return new Abandon(gone, waiting, risky, running);
  }

  public List<Group> waitingGroups() {
    return waiting.stream().map(BestLog::group).toList();
  }
}
