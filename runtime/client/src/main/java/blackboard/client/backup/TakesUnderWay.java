package blackboard.client.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.transport.Partitions;
import blackboard.wire.space.Content;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.TakeId;
import blackboard.wire.space.Timings;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * The keyed takes that a snapshot has caught before their confirmation. Most are confirmed a moment
 * later, and a backup leaves those out, unless their leader does not tell. On the loop thread.
 */
final class TakesUnderWay {
  private static final long POLL_MILLIS = 50;

  /** By then each has been confirmed, or is in doubt. */
  private static final long PATIENCE_MILLIS = 2 * Timings.HANDOVER_MILLIS;

  private final Partitions partitions;
  private final Set<Integer> silent = new HashSet<>();

  TakesUnderWay(Partitions partitions) {
    this.partitions = partitions;
  }

  /** A page of a snapshot's tuples in doubt, less those that are known to have arrived. */
  CompletableFuture<List<Content>> withoutDelivered(int partition, List<Content> page) {
    if (page.isEmpty() || silent.contains(partition)) return completedFuture(page);
    var asking = new Request.GetFates(page.stream().map(TakesUnderWay::takeOf).distinct().toList());
    return onceDecided(partition, asking, partitions.millis() + PATIENCE_MILLIS)
        .thenApply(fates -> without(fates, page))
        .exceptionally(_ -> {
          silent.add(partition);
          return page;
        });
  }

  private CompletableFuture<Reply.Fates> onceDecided(
      int partition, Request.GetFates asking, long endMillis) {
    return partitions
        .ask(partition, asking, Reply.Fates.class, 0, PATIENCE_MILLIS)
        .thenCompose(fates ->
            fates.open().isEmpty() || partitions.millis() >= endMillis
                ? completedFuture(fates)
                : partitions
                    .pause(POLL_MILLIS)
                    .thenCompose(_ -> onceDecided(partition, asking, endMillis)));
  }

  private static List<Content> without(Reply.Fates fates, List<Content> page) {
    Map<TakeId, Predicate<byte[]>> delivered = new HashMap<>();
    fates.delivered().forEach(it -> delivered.put(it.take(), it.eachOnce()));
    return page.stream()
        .filter(it -> !delivered.getOrDefault(takeOf(it), _ -> false).test(it.bytes()))
        .toList();
  }

  private static TakeId takeOf(Content tuple) {
    return ((Content.InDoubt) tuple).take();
  }
}
