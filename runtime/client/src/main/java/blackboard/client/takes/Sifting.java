package blackboard.client.takes;

import blackboard.client.context.OpenSpace;
import blackboard.client.reads.Tokens;
import blackboard.client.transport.Futures;
import blackboard.client.typing.ResolvedMatch;
import blackboard.wire.space.Fit;
import blackboard.wire.space.Found;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One pass over a fresh snapshot, for a take whose record has refused more tuples than a call can
 * name. It holds a page at a time, however many there are. On the loop thread.
 */
final class Sifting {
  private static final int PAGE_TUPLES = 10_000;

  /** The tuples that fit of the first page that has any, and whether any match was refused. */
  record Finds(int partition, List<Found> fitting, boolean anyRefused) {}

  private final OpenSpace space;
  private final ResolvedMatch search;
  private final long timeoutMillis;
  private final CompletableFuture<?> caller;
  private final Function<List<Found>, CompletableFuture<List<Found>>> fitting;

  /** It finds nothing once {@code caller} is done. */
  Sifting(
      OpenSpace space,
      TakeOrder order,
      CompletableFuture<?> caller,
      Function<List<Found>, CompletableFuture<List<Found>>> fitting) {
    this.space = space;
    this.search = order.search().narrowedTo(new Fit(order.fit().fields()));
    this.timeoutMillis = order.timeoutMillis();
    this.caller = caller;
    this.fitting = fitting;
  }

  CompletableFuture<Finds> run() {
    return space.reads.onSnapshot(
        search.first(),
        search.end(),
        timeoutMillis,
        version -> {
          var result = new CompletableFuture<Finds>();
          sift(version, new Finds(search.first(), List.of(), false), Optional.empty(), result);
          return result;
        });
  }

  private void sift(
      long version,
      Finds soFar,
      Optional<Tokens.ScanCursor> from,
      CompletableFuture<Finds> result) {
    int partition = soFar.partition();
    if (!soFar.fitting().isEmpty() || partition == search.end() || caller.isDone()) {
      result.complete(soFar);
      return;
    }
    Futures.then(
        space.reads.takeable(search.at(partition), version, from, PAGE_TUPLES, timeoutMillis),
        result,
        page ->
            Futures.then(
                fitting
                    .apply(page.found())
                    .whenCompleteAsync((_, _) -> {}, space.partitions.network),
                result,
                fit -> {
                  int next = fit.isEmpty() && page.next().isEmpty() ? partition + 1 : partition;
                  boolean anyRefused = soFar.anyRefused() || fit.size() < page.found().size();
                  sift(version, new Finds(next, fit, anyRefused), page.next(), result);
                }));
  }
}
