package blackboard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.space.Content;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Refuses new merges whose errors and results for the stored tuples a node has no room for. */
final class MergeRoom {
  /** A partition lets a regrouping grow so much without room. */
  private static final long LITTLE_BYTES = 64 << 10;

  private record Bag(int partition, int type) {}

  private final Map<Bag, MergeTrial> trials = new ConcurrentHashMap<>();

  /** Takes each partition's tuples in their order, and from one thread at a time. */
  void add(int partition, Schema schema, TupleType type, Content.Stored tuple) {
    trials
        .computeIfAbsent(new Bag(partition, type.id()), _ -> new MergeTrial(schema, type))
        .add(tuple);
  }

  CompletableFuture<?> check(Client client, int space) {
    Map<Integer, Long> growths =
        trials.entrySet().stream()
            .collect(
                Collectors.toMap(
                    it -> it.getKey().partition, it -> it.getValue().growthBytes(), Long::sum));
    if (growths.values().stream().allMatch(bytes -> bytes <= LITTLE_BYTES)) {
      return completedFuture(true);
    }
    long failed = trials.values().stream().mapToLong(MergeTrial::failedCount).sum();
    return client
        .currentMap()
        .thenCompose(map ->
            NodeRoom.forTuples(
                client,
                map,
                NodeRoom.ofReplicas(space, partition -> growths.getOrDefault(partition, 0L)),
                failed == 0
                    ? "the results of the new merge"
                    : "the new merge failed on %d stored tuples, and parking them"
                        .formatted(failed),
                "mend the merge, take tuples out"));
  }
}
