package blackboard.node.http;

import blackboard.core.agent.Readings;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Rations the search for each bag's oldest tuple, which takes as long as the bags are large.
 * However often the node is scraped, one search runs at a time, and they take a small share of one
 * core.
 */
final class BagAges {
  private static final int RESTS_PER_SEARCH = 50;
  private static final long PATIENCE_MILLIS = 1000;

  record Bag(String space, String type) {}

  private final Executor searcher;
  private final LongSupplier clock;
  private CompletableFuture<Map<Bag, Long>> search = CompletableFuture.completedFuture(Map.of());
  private volatile Map<Bag, Long> latest = Map.of();
  private volatile long restsUntilNanos;

  BagAges(Executor searcher, LongSupplier clock) {
    this.searcher = searcher;
    this.clock = clock;
    restsUntilNanos = clock.getAsLong();
  }

  static Map<Bag, Long> search(Readings node) {
    var ages = new HashMap<Bag, Long>();
    for (Readings.Space space : node.spaces()) {
      space.bagAgesMillis().forEach((type, age) -> ages.put(new Bag(space.name(), type), age));
    }
    return ages;
  }

  /** Gives a new search's result, or the last one's if it is too soon for that or it takes long. */
  synchronized CompletableFuture<Map<Bag, Long>> millis(Supplier<Map<Bag, Long>> find) {
    if (search.isDone() && clock.getAsLong() - restsUntilNanos >= 0) {
      search = CompletableFuture.supplyAsync(() -> timed(find), searcher);
    }
    return search.copy().completeOnTimeout(latest, PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
  }

  private Map<Bag, Long> timed(Supplier<Map<Bag, Long>> find) {
    long startNanos = clock.getAsLong();
    latest = find.get();
    long endNanos = clock.getAsLong();
    restsUntilNanos = endNanos + RESTS_PER_SEARCH * (endNanos - startNanos);
    return latest;
  }
}
