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

  /** A folder of 0.2.0 has only the id. */
  static SavedIncarnation read(Storage storage, int node) {
    return decode(storage.group(PLACE).state(), node);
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

  static void markDrained(Storage storage) {
    storage.group(DRAINED).saveState(new byte[] {1});
  }

  static boolean wasDrained(Storage storage) {
    return storage.holds(DRAINED) && storage.group(DRAINED).state().length > 0;
  }

  /** The same stay, in a process that has just started. */
  Incarnation restarted(String address, long boot, Optional<ClusterMap> saved) {
    var boots = new LinkedHashSet<>(self.boots());
    saved
        .flatMap(map -> map.member(self.node()))
        .ifPresent(it -> boots.addLast(it.profile().boot()));
    boots.addLast(boot);
    while (boots.size() > BOOTS_KEPT) {
      boots.removeFirst();
    }
    return new Incarnation(
        self.node(), self.since(), address, new ArrayList<>(boots), self.mapVersion());
  }
}
