package meridian.service;

import blackboard.client.MirrorView;
import blackboard.client.Space;
import blackboard.web.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import meridian.rules.Catalog;
import meridian.rules.FeedTime;

/**
 * How long ago speeds last came, to any service. Each notes its own times in the space, about once
 * a second and apart from the requests, so the age also outlasts a restart.
 */
final class FeedAge {
  private static final long NOTE_MILLIS = 1000;
  private static final long FLUSH_SECONDS = 10;

  /** The newest time of one kind that this service has seen. */
  private static final class Newest {
    final long kind;
    final AtomicLong millis = new AtomicLong();

    Newest(long kind) {
      this.kind = kind;
    }

    long shared(MirrorView view) {
      FeedTime noted = view.get(FeedTime.class, Catalog.KEY, kind);
      return noted == null ? 0 : noted.epochMillis();
    }
  }

  private final Newest saved = new Newest(FeedTime.SAVED);
  private final Newest observed = new Newest(FeedTime.OBSERVED);
  private CompletableFuture<?> exchange = CompletableFuture.completedFuture(true);
  private volatile boolean hasNoted;

  /** Notes that speeds have been saved, of which the newest was measured at this time, or at 0. */
  void note(long observedMillis) {
    saved.millis.accumulateAndGet(System.currentTimeMillis(), Math::max);
    observed.millis.accumulateAndGet(observedMillis, Math::max);
    hasNoted = true;
  }

  /**
   * Takes up the space's times, or gives it newer ones. One thread calls it, and it never waits.
   */
  void share(Space space, MirrorView latest) {
    if (exchange.isDone()) {
      exchange = exchangeTimes(space, latest);
    }
  }

  /** Waits a while for the space to have the times noted here. Their speeds are saved anyway. */
  void flush(Space space, MirrorView latest) {
    if (hasNoted) {
      var _ =
          exchangeTimes(space, latest)
              .exceptionally(_ -> false)
              .completeOnTimeout(false, FLUSH_SECONDS, TimeUnit.SECONDS)
              .join();
    }
  }

  private CompletableFuture<Boolean> exchangeTimes(Space space, MirrorView latest) {
    return latest
        .compute(this::merge)
        .thenCompose(newer ->
            newer.isEmpty()
                ? CompletableFuture.completedFuture(true)
                : space.async().write(newer).thenApply(_ -> true));
  }

  private List<FeedTime> merge(MirrorView view) {
    List<FeedTime> newer = new ArrayList<>();
    for (Newest time : List.of(saved, observed)) {
      long shared = time.shared(view);
      long own = time.millis.accumulateAndGet(shared, Math::max);
      if (own >= shared + NOTE_MILLIS) {
        newer.add(new FeedTime(time.kind, own));
      }
    }
    return newer;
  }

  void addTo(Metrics metrics) {
    add(metrics, "meridian_feed_age_seconds", "Since any service last saved speeds.", saved);
    add(metrics, "meridian_feed_observed_age_seconds", "Since the newest observed_at.", observed);
  }

  private static void add(Metrics metrics, String name, String help, Newest time) {
    long millis = time.millis.get();
    if (millis > 0) {
      metrics.gauge(name, help, (double) Math.max(0, System.currentTimeMillis() - millis) / 1000);
    }
  }
}
