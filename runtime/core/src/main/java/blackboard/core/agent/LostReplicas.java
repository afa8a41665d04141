package blackboard.core.agent;

import blackboard.core.host.Host;
import blackboard.core.log.BootIds;
import blackboard.core.log.Storage;
import blackboard.wire.Group;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Incarnation;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Tells a replica that was lost with its folder, or with the end of its log, from one that has yet
 * to get its first entries. Both are empty, but only the first was placed on the node before the
 * loss.
 */
final class LostReplicas {
  private LostReplicas() {}

  /**
   * Acts on a map which says that another folder has run in this one's place. That may have had
   * more replicas. If one of the two is a copy of the other, it has also carried on all of these.
   * One that began empty has not, so a mislaid folder that is found again keeps its worth.
   *
   * @return the incarnation, to which that is no longer news
   */
  static Incarnation noteReplacement(
      NodeParts parts, Incarnation self, ClusterMap map, Consumer<Group> beginAmnesia) {
    Storage storage = parts.storage();
    long other = map.member(self.node()).orElseThrow().profile().boot();
    storage.setMayLackReplicas(true);
    if (BootIds.areRelated(other, storage.bootId())) {
      parts.events().log("this data folder is an old copy: the node has run on another since");
      Host.stored(storage).forEach(beginAmnesia);
    }
    Incarnation aware =
        new SavedIncarnation(self, false)
            .restarted(self.address(), storage.bootId(), Optional.of(map));
    new SavedIncarnation(aware, false).write(storage);
    return aware;
  }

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
    // No earlier folder can have run as a node that was admitted with this one.
    boolean isFirstFolder =
        map.version() == Math.max(1, map.roll().since(node))
            || boots.contains(map.roll().admittedBoot(node));
    if (!isCurrent || !isFirstFolder) {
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
