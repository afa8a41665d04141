package blackboard.client.reads;

import blackboard.client.transport.Futures;
import blackboard.client.transport.Partitions;
import blackboard.client.typing.ResolvedMatch;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Lets equal searches for a partition share one turn. Only a search that has not begun is joined,
 * so its answer is as fresh as one's own. On the loop thread.
 */
final class SharedSearches {
  interface Search {
    /** It must run {@code beginning} before it sends anything. */
    CompletableFuture<OptionalInt> run(long timeoutMillis, Runnable beginning);
  }

  private record Key(String template, int first, int end, long timeoutMillis) {}

  private final Partitions partitions;
  private final Map<Key, CompletableFuture<OptionalInt>> queued = new HashMap<>();

  SharedSearches(Partitions partitions) {
    this.partitions = partitions;
  }

  /** An answer that was found for another caller goes through {@code whenShared}. */
  CompletableFuture<OptionalInt> run(
      ResolvedMatch match,
      long timeoutMillis,
      Search search,
      Function<OptionalInt, CompletableFuture<OptionalInt>> whenShared) {
    var key = new Key(match.shortIdentity(), match.first(), match.end(), timeoutMillis);
    CompletableFuture<OptionalInt> other = queued.get(key);
    if (other == null) {
      var own = new CompletableFuture<OptionalInt>();
      queued.put(key, own);
      Runnable close = () -> queued.remove(key, own);
      CompletableFuture<OptionalInt> answer =
          Futures.guarded(() -> search.run(timeoutMillis, close))
              .whenComplete((_, _) -> close.run());
      Futures.pipe(answer, own);
      return answer;
    }
    long endMillis = partitions.millis() + timeoutMillis;
    return other
        .thenCompose(whenShared)
        .exceptionallyCompose(failure -> {
          long leftMillis = endMillis - partitions.millis();
          return leftMillis > 0
              ? search.run(leftMillis, () -> {})
              : CompletableFuture.failedFuture(failure);
        });
  }
}
