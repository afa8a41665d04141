package blackboard.core.health;

import blackboard.wire.control.ClusterMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Whether a user is told that the cluster is healthy, and what is wrong. A roll waits only for
 * {@linkplain Health#healthy healthy groups}, since a paused rule or a long load must not hold it
 * up.
 */
public record Verdict(boolean healthy, List<String> problems) {
  public static Verdict of(Health health) {
    ClusterMap map = health.map();
    // A cluster that has never lost a node has only one by choice.
    boolean isLeftWithOne = map.staying() == 1 && !map.roll().removals().isEmpty();
    List<String> problems = new ArrayList<>(health.problems());
    if (isLeftWithOne) {
      problems.add("a removal has left one node, and so one copy of everything; add nodes");
    }
    return new Verdict(
        health.healthy() && !health.runWaits().anyStalled() && !isLeftWithOne, problems);
  }
}
