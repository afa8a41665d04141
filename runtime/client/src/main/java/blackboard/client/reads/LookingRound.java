package blackboard.client.reads;

import blackboard.client.transport.Futures;
import blackboard.client.transport.Partitions;
import blackboard.client.typing.ResolvedMatch;
import java.util.OptionalInt;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Serves the waiters for whose peeks there is no memory, by looking for each in turn. They learn of
 * a match later than the others. On the loop thread.
 */
public final class LookingRound {
  private static final long LOOK_MILLIS = 1000;

  /** The next look starts after so long at most, so that a silent partition delays no other. */
  private static final long TURN_MILLIS = 20;

  private static final long PAUSE_MILLIS = 1;

  /** Longer than other searches wait for room, since one that gives up starts behind them again. */
  private static final long ROOM_MILLIS = 60_000;

  /** A call's place in the line. It keeps that over all its waits, as a round may outlast one. */
  public static final class Place {
    private long number;
  }

  private record Wish(
      Place place, ResolvedMatch search, boolean takeable, CompletableFuture<OptionalInt> waiter) {}

  private final Partitions partitions;
  private final Reads reads;
  private final SequencedMap<Long, Wish> waiters = new TreeMap<>();
  private long count;
  private boolean isGoing;

  LookingRound(Partitions partitions, Reads reads) {
    this.partitions = partitions;
    this.reads = reads;
  }

  /** Looks until the future is done, and completes it with a partition that has a match. */
  void add(
      Place place, ResolvedMatch search, boolean takeable, CompletableFuture<OptionalInt> waiter) {
    if (place.number == 0) place.number = ++count;
    var wish = new Wish(place, search, takeable, waiter);
    waiters.put(place.number, wish);
    var _ = waiter.whenComplete((_, _) -> waiters.remove(place.number, wish));
    if (!isGoing) takeTurn();
  }

  private void takeTurn() {
    isGoing = !waiters.isEmpty();
    if (!isGoing) return;
    var _ =
        partitions
            .fanOut(partitions.count, ROOM_MILLIS, this::lookForNext)
            .whenComplete((_, _) -> partitions.network.schedule(PAUSE_MILLIS, this::takeTurn));
  }

  private CompletableFuture<Object> lookForNext() {
    var next = waiters.pollFirstEntry();
    if (next == null) return CompletableFuture.completedFuture(false);
    Wish wish = next.getValue();
    wish.place.number = ++count;
    waiters.put(wish.place.number, wish);
    return CompletableFuture.anyOf(look(wish), partitions.pause(TURN_MILLIS));
  }

  /** A failure is left to the waiter's own last look. */
  private CompletableFuture<Boolean> look(Wish wish) {
    return Futures.ended(
        wish.search.onEach(partition ->
            reads
                .glance(partition, wish.search, 1, wish.takeable, 0, LOOK_MILLIS)
                .thenApply(found -> found > 0 && wake(wish, partition))));
  }

  /** The call may have begun its next wait since the look did. */
  private boolean wake(Wish served, int partition) {
    Wish latest = waiters.get(served.place.number);
    return latest != null
        && latest.search.equals(served.search)
        && latest.waiter.complete(OptionalInt.of(partition));
  }
}
