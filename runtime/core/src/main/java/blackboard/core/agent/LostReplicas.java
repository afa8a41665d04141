package blackboard.core.agent;

import blackboard.core.log.Storage;
import blackboard.wire.control.ClusterMap;

/**
 * Tells a replica that was lost with its folder, or with the end of its log, from one that has yet
 * to get its first entries. Both are empty, but only the first was placed on the node before the
 * loss.
 */
final class LostReplicas {
  private LostReplicas() {}

  /** Makes amnesic the replicas that a map from before the loss places on its node. */
  static void mark(Storage storage, int node, ClusterMap map) {
    // No earlier folder can have run as a node that this very map admits.
    if (map.version() == Math.max(1, map.roll().since(node))) {
      return;
    }
    map.forEachGroup((group, at) -> {
      if (at.holds(node) && !storage.holds(group)) {
        storage.group(group).startUnsure(true);
      }
    });
  }
}
