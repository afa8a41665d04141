package blackboard.backup;

import blackboard.client.context.OpenSpace;
import blackboard.client.transport.Futures;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the versions of the last point and of the next at every replica. Points take turns with two
 * holders, so each pin ends the one that is no longer needed. On the loop thread.
 */
final class VersionPins {
  /** Enough for a follower to restart. A node would sync a pin of a minute to its disk. */
  private static final long PIN_MILLIS = 45_000;

  private final OpenSpace open;
  final long firstHolder;
  private final Map<Long, Long> versionsByHolder = new TreeMap<>();

  VersionPins(OpenSpace open, long firstHolder) {
    this.open = open;
    this.firstHolder = firstHolder;
  }

  /** The last follower's pins stay, since it may have made one for a step that has yet to land. */
  static long firstHolderAfter(Point newest) {
    return newest.holder() ^ 2;
  }

  CompletableFuture<?> keep(long point, long version) {
    versionsByHolder.put(holderOf(point), version);
    return pin(holderOf(point), version);
  }

  /** Lets a point's pin run out. */
  void forget(long point) {
    versionsByHolder.remove(holderOf(point));
  }

  CompletableFuture<?> renew() {
    List<CompletableFuture<?>> renewals =
        versionsByHolder.entrySet().stream()
            .<CompletableFuture<?>>map(it -> pin(it.getKey(), it.getValue()))
            .toList();
    return Futures.ended(renewals);
  }

  private long holderOf(long point) {
    return firstHolder + Math.floorMod(point, 2);
  }

  private CompletableFuture<?> pin(long holder, long version) {
    return open.reads.pin(
        version,
        holder,
        0,
        open.partitions.count,
        PIN_MILLIS,
        open.client.settings.timeoutMillis());
  }
}
