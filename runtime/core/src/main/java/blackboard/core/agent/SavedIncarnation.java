package blackboard.core.agent;

import blackboard.core.log.Recovery;
import blackboard.core.log.Storage;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Incarnation;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;

/**
 * The stay in the cluster that a data folder belongs to. It is in the log, since no peer could give
 * it back.
 *
 * @param ended whether that stay is over, and the folder has given up its replicas
 */
record SavedIncarnation(Incarnation self, boolean ended) {
  /** Not a group: only its saved state is used. */
  private static final Group PLACE = new Group(-2, 0);

  /** Nor is this. It has a state if the stay has ended in a drain that the node knew of. */
  private static final Group DRAINED = new Group(-3, 0);

  private static final int BOOTS_KEPT = 8;
  private static final int NO_NODE = 0;

  /** A folder of 0.2.0 has only the id. */
  static SavedIncarnation read(Storage storage, int node) {
    SavedIncarnation saved = decode(storage.group(PLACE).state(), node);
    return storage.standIn().map(saved::knowing).orElse(saved);
  }

  /** The same, but a map that names this boot id is no sign of the folder's age. */
  private SavedIncarnation knowing(long boot) {
    return new SavedIncarnation(restarted(self.address(), boot, Optional.empty()), ended);
  }

  static SavedIncarnation read(Recovery folder, int node) {
    return decode(folder.state(PLACE), node);
  }

  private static SavedIncarnation decode(byte[] state, int node) {
    return state.length == 0
        ? new SavedIncarnation(new Incarnation(node, 0, "", List.of(), 0), false)
        : Codec.of(SavedIncarnation.class).decode(state);
  }

  void write(Storage storage) {
    storage.group(PLACE).saveState(Codec.of(SavedIncarnation.class).encode(this));
  }

  /**
   * Notes the boot id under which a folder asks to join, and gives the latest under which it has. A
   * crash may keep it from hearing that it was admitted, and it must then know itself in the map.
   */
  static List<Long> noteApplicant(Storage storage) {
    if (storage.identity().isPresent() || storage.group(PLACE).isAmnesic()) {
      return List.of(storage.bootId());
    }
    SavedIncarnation saved = read(storage, NO_NODE);
    // A stay that has begun lists the boot id of the folder that it replaces, too.
    SavedIncarnation own = saved.self.node() == NO_NODE ? saved : decode(new byte[0], NO_NODE);
    Incarnation applicant = own.restarted("", storage.bootId(), Optional.empty());
    new SavedIncarnation(applicant, false).write(storage);
    return applicant.boots();
  }

  static void markDrained(Storage storage) {
    storage.group(DRAINED).saveState(new byte[] {1});
  }

  static boolean wasDrained(Storage storage) {
    return storage.holds(DRAINED) && storage.group(DRAINED).state().length > 0;
  }

  /** The same stay, in a process that has just started. */
  Incarnation restarted(String address, long boot, Optional<ClusterMap> saved) {
    var boots = new LinkedHashSet<>(self.boots());
    Optional<Long> listed =
        saved.flatMap(map -> map.member(self.node())).map(it -> it.profile().boot());
    // Until the map has the last, any of them may wait in the control group's log.
    boolean isUpToDate = !boots.isEmpty() && listed.equals(Optional.of(boots.getLast()));
    listed.ifPresent(boots::addLast);
    boots.addLast(boot);
    while (boots.size() > (isUpToDate ? BOOTS_KEPT : Incarnation.MOST_BOOTS)) {
      boots.removeFirst();
    }
    return new Incarnation(
        self.node(), self.since(), address, new ArrayList<>(boots), self.mapVersion());
  }
}
