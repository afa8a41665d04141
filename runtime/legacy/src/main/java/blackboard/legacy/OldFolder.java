package blackboard.legacy;

import blackboard.core.agent.SavedMap;
import blackboard.core.log.Identity;
import blackboard.core.log.Recovery;
import blackboard.wire.control.ClusterMap;
import java.util.function.Predicate;

/**
 * Judges a data folder from below the floor, whose release left less evidence than this one goes
 * by. It changes nothing, so a start that is cut short comes to the same verdict again.
 */
public final class OldFolder {
  private OldFolder() {}

  /**
   * Adds to what was found in a folder, if it is that old.
   *
   * @param ranHere whether the folder that was last in this one's place was a certain node's
   */
  public static void judge(Recovery folder, Predicate<Identity> ranHere) {
    if (SavedMap.read(folder).filter(ClusterMap::isBelowFloor).isEmpty()) {
      return;
    }
    // 0.5.0 acknowledged writes before it had marked them as synced, so damage to the last ones
    // looks like a tear. Up to 0.4.0 a node also built on what a failed sync had left unsaved.
    folder.suspectHiddenDamage();
    // Up to 0.5.0 no witness named a boot id, and each reboot drew an unrelated one.
    if (folder.fallsShortOfUnrelatedWitness() && folder.identity().filter(ranHere).isPresent()) {
      folder.takeForOldCopy();
    }
  }
}
