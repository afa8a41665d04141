package meridian.service;

import blackboard.client.MirrorView;
import blackboard.web.HttpError;
import blackboard.web.Response;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import meridian.index.RoadIndex;

/**
 * Answers the lookups of a region whose services are down, from fetched rows. Each costs a hundred
 * of the usual ones. Unbounded, they would make this service seem down to the others, which would
 * then cover for it too. So only a few fetch at once, and those that wait too long are refused.
 */
final class Cover {
  private static final int AT_ONCE = 32;
  private static final long PATIENCE_MILLIS = 2000;

  final LongAdder count = new LongAdder();
  private final Semaphore turns = new Semaphore(AT_ONCE, true);
  private final Searchers searchers;

  Cover(Searchers searchers) {
    this.searchers = searchers;
  }

  CompletableFuture<Response> answer(Lookups.Trip trip, MirrorView view) {
    count.increment();
    return searchers.run(
        view,
        (index, run) ->
            Objects.requireNonNull(index.far()).mayWait()
                ? inTurn(trip, index, run)
                : Lookups.answer(trip, index, run));
  }

  private Response inTurn(Lookups.Trip trip, RoadIndex index, long run) {
    try {
      if (!turns.tryAcquire(PATIENCE_MILLIS, TimeUnit.MILLISECONDS)) {
        throw HttpError.busy(
            "no service of that region answers, and this one cannot take all its lookups; retry soon");
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw HttpError.unavailable("the service is stopping");
    }
    try {
      return Lookups.answer(trip, index, run);
    } finally {
      turns.release();
    }
  }
}
