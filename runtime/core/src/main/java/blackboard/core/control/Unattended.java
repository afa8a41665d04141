package blackboard.core.control;

import blackboard.wire.control.ClusterMap;
import blackboard.wire.space.SpaceSpec;
import java.util.Map;
import java.util.TreeMap;

/**
 * Undoes what a client began and has stopped attending to: it drops a space that was being
 * restored, and lets one go on that a deploy held. The client's last step is then refused, so a
 * wrong guess costs only time. A new leader starts counting again.
 */
final class Unattended {
  private static final long RESTORE_MILLIS = 30_000;

  /** Shorter, since writes wait meanwhile. */
  private static final long HOLD_MILLIS = 10_000;

  /** A few signs of life. After that a restore gives way to another, which may be its refill. */
  private static final long GIVES_WAY_TO_RESTORE_MILLIS = 3000;

  /** Longer than a standby takes to refill or restart, and shorter than a deploy keeps trying. */
  private static final long GIVES_WAY_TO_DEPLOY_MILLIS = 20_000;

  /** By space. It counts beats, so that a leader that was itself stalled blames nobody. */
  private final Map<Integer, Long> silentMillis = new TreeMap<>();

  void heard(int space) {
    silentMillis.remove(space);
  }

  /** Its own client has begun another in its place. */
  void abandoned(int space) {
    silentMillis.merge(space, GIVES_WAY_TO_RESTORE_MILLIS + 1, Math::max);
  }

  boolean givesWay(int space, boolean toRestore) {
    return silentMillis.getOrDefault(space, 0L)
        > (toRestore ? GIVES_WAY_TO_RESTORE_MILLIS : GIVES_WAY_TO_DEPLOY_MILLIS);
  }

  void beat(MapDraft draft, long beatMillis) {
    ClusterMap map = draft.map();
    silentMillis.keySet().removeIf(id -> map.space(id).isEmpty());
    for (ClusterMap.Space space : map.spaces()) {
      SpaceSpec spec = space.spec();
      if (!spec.isRestoring() && !spec.isHeld()) {
        silentMillis.remove(spec.id());
      } else if (silentMillis.merge(spec.id(), beatMillis, Long::sum)
          > (spec.isRestoring() ? RESTORE_MILLIS : HOLD_MILLIS)) {
        OperatorChanges.undo(spec, draft);
        silentMillis.remove(spec.id());
      }
    }
  }
}
