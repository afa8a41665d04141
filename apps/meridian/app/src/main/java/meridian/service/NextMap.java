package meridian.service;

import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import meridian.index.RoadIndex;
import meridian.rules.Catalog;
import meridian.rules.FeedTime;
import meridian.rules.Names;
import meridian.rules.Releases;
import meridian.rules.Weights;

/**
 * Prepares a service for a release, so that the switch slows no lookup. It fetches the next map
 * while the old one is served, and tells the loader to wait for that. One thread calls it.
 */
final class NextMap {
  private static final long NOTE_NANOS = Duration.ofSeconds(1).toNanos();

  private final Space space;
  private final Mirror mirror;
  private final LongSupplier cacheBytes;
  private final Runnable onCached;
  private CompletableFuture<?> fetching = CompletableFuture.completedFuture(true);
  private CompletableFuture<?> looking = CompletableFuture.completedFuture(true);
  private CompletableFuture<?> noting = CompletableFuture.completedFuture(true);
  private long notedNanos = System.nanoTime() - NOTE_NANOS;
  private volatile long cachedMap;
  private volatile boolean isFetching;

  NextMap(Space space, Mirror mirror, LongSupplier cacheBytes, Runnable onCached) {

    this.space = space;
    this.mirror = mirror;
    this.cacheBytes = cacheBytes;
    this.onCached = onCached;
  }

  /**
   * It never waits. A fetch that fails, as when the map is not built yet, begins again at the next
   * call.
   */
  void prepare() {
    MirrorView latest = mirror.latest();
    if (fetching.isDone()) {
      fetching = latest.compute(NextMap::newest).thenCompose(this::fetchIfNew);
    }
    if (looking.isDone()) {
      looking = latest.compute(this::expectRetirement);
    }
    if (isFetching && noting.isDone() && System.nanoTime() - notedNanos >= NOTE_NANOS) {
      notedNanos = System.nanoTime();
      noting = space.async().write(new FeedTime(FeedTime.FETCHING, System.currentTimeMillis()));
    }
  }

  private static Catalog newest(MirrorView view) {
    return RoadIndex.releases(view)
        .next()
        .map(next -> RoadIndex.ofSpare(view, next.map()))
        .orElseGet(() -> RoadIndex.of(view))
        .catalog();
  }

  private CompletableFuture<?> fetchIfNew(Catalog map) {
    return map.map() > cachedMap
        ? CompletableFuture.runAsync(() -> fetch(map), Thread::startVirtualThread)
        : CompletableFuture.completedFuture(true);
  }

  private void fetch(Catalog map) {
    isFetching = true;
    try {
      RoadIndex.warm(space, mirror, cacheBytes.getAsLong(), map);
    } finally {
      isFetching = false;
    }
    cachedMap = map.map();
    onCached.run();
  }

  /**
   * After the switch every old cell's times are rewritten, and nothing reads them again. Fetching
   * them would hold up a run's view.
   */
  private boolean expectRetirement(MirrorView view) {
    Catalog served = RoadIndex.of(view).catalog();
    Releases releases = RoadIndex.releases(view);
    boolean isNear = releases.next().filter(next -> next.earliestRun() > 0).isPresent();
    boolean isPast = releases.next().isEmpty();
    mirror.skipRefetching((table, key) ->
        table == Weights.class && (served.has(Names.cellAt(key)) ? isNear : isPast));
    return isNear;
  }
}
