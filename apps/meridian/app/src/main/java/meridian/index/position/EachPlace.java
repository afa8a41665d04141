package meridian.index.position;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Gatherers;
import meridian.index.Nodes;
import meridian.index.region.Far;

/**
 * Works something out for each place of a table. If several fail, the first one's failure counts.
 */
public final class EachPlace {
  /** A regional service may have to fetch rows for each place, and so waits for many at once. */
  private static final int FETCHING_AT_ONCE = 32;

  /** The other cores are left to lookups. */
  private static final int THREADS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

  /** So many take about ten milliseconds. */
  private static final int LEAST_SHARE = 1000;

  private EachPlace() {}

  public static <T, R> List<R> map(Nodes nodes, List<T> places, Function<T, R> work) {
    Far far = nodes.tables().far(nodes.catalog());
    if (far != null && far.mayWait()) {
      return places.stream().gather(Gatherers.mapConcurrent(FETCHING_AT_ONCE, work)).toList();
    }
    int share = Math.max(LEAST_SHARE, Math.ceilDiv(places.size(), THREADS));
    List<List<T>> shares = places.stream().gather(Gatherers.windowFixed(share)).toList();
    Executor threads = shares.size() > 1 ? Thread::startVirtualThread : Runnable::run;
    List<CompletableFuture<List<R>>> results =
        shares.stream()
            .map(some ->
                CompletableFuture.supplyAsync(() -> some.stream().map(work).toList(), threads))
            .toList();
    return results.stream().map(EachPlace::await).flatMap(List::stream).toList();
  }

  /** A view that may not wait ends its reader with an error, which must arrive as it is. */
  private static <R> R await(CompletableFuture<R> result) {
    try {
      return result.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException failure ? failure : e;
    }
  }
}
