package blackboard.core.agent;

import blackboard.core.log.Storage;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Placement;

/**
 * Tells a replica that was lost with its folder from one that has yet to get its first entries.
 * Both are empty, but only the first was placed on the node before the folder came.
 */
final class LostReplicas {
  private LostReplicas() {}

  /** Makes amnesic the replicas that a map from before this folder places on its node. */
  static void mark(Storage storage, int node, ClusterMap map) {
    var asFounder = new Placement.Founder(node, storage.bootId());
    map.forEachGroup((group, at) -> {
      if (at.holds(node) && !storage.holds(group) && !at.founders().contains(asFounder)) {
        storage.group(group).startUnsure(true);
      }
    });
  }
}
