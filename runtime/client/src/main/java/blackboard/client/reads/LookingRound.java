package blackboard.client.reads;

import blackboard.client.transport.Futures;
import blackboard.client.transport.Partitions;
import blackboard.client.typing.ResolvedMatch;
import java.util.LinkedHashMap;
import java.util.OptionalInt;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Serves the waiters for whose peeks there is no memory, by looking for each in turn. They learn of
 * a match later than the others. On the loop thread.
 */
final class LookingRound {
  private static final long LOOK_MILLIS = 1000;

  /** The next look starts after so long at most, so that a silent partition delays no other. */
  private static final long TURN_MILLIS = 20;

  private static final long PAUSE_MILLIS = 1;

  private record Wish(
      ResolvedMatch search, boolean takeable, CompletableFuture<OptionalInt> waiter) {}

  private final Partitions partitions;
  private final Reads reads;
  private final SequencedMap<Long, Wish> waiters = new LinkedHashMap<>();
  private long count;
  private boolean isGoing;

  LookingRound(Partitions partitions, Reads reads) {
    this.partitions = partitions;
    this.reads = reads;
  }

  /** Looks until the future is done, and completes it with a partition that has a match. */
  void add(ResolvedMatch search, boolean takeable, CompletableFuture<OptionalInt> waiter) {
    long number = count++;
    waiters.put(number, new Wish(search, takeable, waiter));
    var _ = waiter.whenComplete((_, _) -> waiters.remove(number));
    if (!isGoing) lookForNext();
  }

  private void lookForNext() {
    var next = waiters.pollFirstEntry();
    isGoing = next != null;
    if (next == null) return;
    waiters.put(next.getKey(), next.getValue());
    var _ =
        partitions
            .fanOut(
                partitions.count,
                LOOK_MILLIS,
                () -> CompletableFuture.anyOf(look(next.getValue()), partitions.pause(TURN_MILLIS)))
            .whenComplete((_, _) -> partitions.network.schedule(PAUSE_MILLIS, this::lookForNext));
  }

  /** A failure is left to the waiter's own last look. */
  private CompletableFuture<Boolean> look(Wish wish) {
    return Futures.ended(
        wish.search.onEach(partition ->
            reads
                .glance(partition, wish.search, 1, wish.takeable, 0, LOOK_MILLIS)
                .thenApply(found -> found > 0 && wish.waiter.complete(OptionalInt.of(partition)))));
  }
}
