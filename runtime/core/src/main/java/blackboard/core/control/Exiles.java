package blackboard.core.control;

import blackboard.wire.Group;
import blackboard.wire.control.ClusterMap;
import java.util.ArrayList;
import java.util.List;

/**
 * The replicas that have left a robbed node. They still count as that node's, or evening out the
 * numbers would move others, of any size, to make up for them. A new leader knows of none, and
 * evens the numbers out as after a join, once the nodes are no longer robbed.
 */
final class Exiles {
  record Exile(Group group, int home, int at) {}

  private final List<Exile> all = new ArrayList<>();

  /** The oldest first. */
  List<Exile> all() {
    return List.copyOf(all);
  }

  void moved(Group group, int from, int to) {
    int home =
        all.stream()
            .filter(it -> it.group.equals(group) && it.at == from)
            .mapToInt(Exile::home)
            .findAny()
            .orElse(from);
    all.removeIf(it -> it.group.equals(group) && it.at == from);
    // It may take the place that another of the group's exiles has left.
    all.replaceAll(
        it -> it.group.equals(group) && it.home == to ? new Exile(group, home, it.at) : it);
    if (home != to && !isHome(group, home)) {
      all.add(new Exile(group, home, to));
    }
  }

  boolean isHome(Group group, int node) {
    return all.stream().anyMatch(it -> it.group.equals(group) && it.home == node);
  }

  /** Forgets those that other moves have overtaken, or whose home is down or leaving. */
  void keepThoseOf(ClusterMap map) {
    all.removeIf(it ->
        map.member(it.home).filter(ReplicaSpread::canTake).isEmpty()
            || map.placement(it.group)
                .filter(at -> at.replicas().contains(it.at) && !at.replicas().contains(it.home))
                .isEmpty());
  }
}
