package blackboard.client.transport;

import blackboard.wire.Group;
import blackboard.wire.control.ClusterMap;
import java.util.HashMap;
import java.util.Map;

/**
 * For how long calls have found no leader of a group, which tells a lost one from one that is busy
 * or holds an election. On the loop thread.
 */
public final class Outages {
  /** Several elections fit in this. */
  private static final long LOST_NANOS = 2_000_000_000L;

  /** After so long without a look, the group may have had a leader meanwhile. */
  private static final long STALE_NANOS = 10_000_000_000L;

  /** The end of a call that can do without a lost group. */
  public static final class Lost extends RuntimeException {
    private static final long serialVersionUID = 1;

    Lost() {
      super(null, null, false, false);
    }
  }

  private record Outage(long firstNanos, long lastNanos) {}

  private final Map<Group, Outage> outages = new HashMap<>();

  void note(Group group, boolean hasLeader, long nanos) {
    if (!hasLeader) {
      outages.merge(
          group,
          new Outage(nanos, nanos),
          (old, fresh) ->
              nanos - old.lastNanos > STALE_NANOS ? fresh : new Outage(old.firstNanos, nanos));
    } else if (!outages.isEmpty()) {
      outages.remove(group);
    }
  }

  boolean isLong(Group group, long nanos) {
    Outage outage = outages.get(group);
    return outage != null && nanos - outage.firstNanos >= LOST_NANOS;
  }

  void forgetDropped(ClusterMap map) {
    outages.keySet().removeIf(group -> map.placement(group).isEmpty());
  }
}
