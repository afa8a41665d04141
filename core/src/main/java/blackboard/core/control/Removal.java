package blackboard.core.control;

import blackboard.core.control.Health.GroupHealth;
import blackboard.wire.Group;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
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
    List<Group> waiting, List<Integer> survivors, List<Group> risky, List<String> obstacles) {

  public static Removal plan(Health health, Collection<Integer> gone) {
    List<Group> waiting = new ArrayList<>();
    TreeSet<Integer> survivors = new TreeSet<>();
    List<Group> risky = new ArrayList<>();
    List<String> obstacles = new ArrayList<>();
    for (GroupHealth group : health.groups()) {
      if (!group.mayWaitFor(gone)) {
        continue;
      }
      String name = health.map().describe(group.group());
      List<Integer> rest = group.voters().stream().filter(node -> !gone.contains(node)).toList();
      List<Integer> silent = rest.stream().filter(n -> !health.nodes().containsKey(n)).toList();
      if (rest.isEmpty()) {
        obstacles.add(
            "%s has no other replica. Start one of %s, or drop the space and restore it from a backup"
                .formatted(name, Health.name(group.voters())));
      } else if (!silent.isEmpty() && !group.hasSureMajorityWithout(gone)) {
        obstacles.add(
            "%s also waits for %s. Start what can be started, and name the rest in one command"
                .formatted(name, Health.name(silent)));
      } else if (group.answering().containsAll(rest)) {
        // A voter that has yet to open its replica would not hear. The next plan has its group.
        waiting.add(group.group());
        survivors.addAll(group.answering());
        if (group.couldLoseDataWithout(gone)) {
          risky.add(group.group());
        }
      }
    }
    return new Removal(waiting, List.copyOf(survivors), risky, obstacles);
  }
}
