package blackboard.core.agent;

import blackboard.core.log.Storage;
import blackboard.wire.control.ClusterMap;
import java.util.List;

/**
 * Tells a replica that was lost with its folder, or with the end of its log, from one that has yet
 * to get its first entries. Both are empty, but only the first was placed on the node before the
 * loss.
 */
final class LostReplicas {
  private LostReplicas() {}

  /**
   * Makes amnesic the replicas that a map places on the node, if the folder may have lost them. The
   * first map after a loss may be old, so this goes on until one names the folder as it is now.
   *
   * @param boots boot ids that the folder has had since it last lost anything
   */
  static void mark(Storage storage, int node, ClusterMap map, List<Long> boots) {
    if (!storage.mayLackReplicas()) {
      return;
    }
    boolean isCurrent =
        map.member(node).filter(it -> boots.contains(it.profile().boot())).isPresent();
    // No earlier folder can have run as a node that this very map admits with this one.
    if (!isCurrent || map.version() != Math.max(1, map.roll().since(node))) {
      map.forEachGroup((group, at) -> {
        if (at.holds(node) && !storage.holds(group)) {
          boolean beganHere =
              at.founders().stream().anyMatch(it -> it.node() == node && boots.contains(it.boot()));
          storage.group(group).startUnsure(!beganHere);
        }
      });
    }
    if (isCurrent) {
      storage.setMayLackReplicas(false);
    }
  }
}
