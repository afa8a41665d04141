package blackboard.client.deploy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.context.ClientContext;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.space.Content;
import blackboard.wire.space.SpaceSpec;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reserves the room for new merges' errors and results for the stored tuples, or refuses them. */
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

  /** The new program's tasks are charged before the merges begin, so those must fit as well. */
  CompletableFuture<?> reserve(
      ClientContext client, SpaceSpec held, Supplier<CompletableFuture<List<Long>>> taskGrowths) {
    Map<Integer, Long> growths =
        trials.entrySet().stream()
            .collect(
                Collectors.toMap(
                    it -> it.getKey().partition, it -> it.getValue().growthBytes(), Long::sum));
    if (growths.values().stream().allMatch(bytes -> bytes <= LITTLE_BYTES)) {
      return completedFuture(true);
    }
    long failed = trials.values().stream().mapToLong(MergeTrial::failedCount).sum();
    String what =
        failed == 0
            ? "the results of the new merge"
            : "the new merge failed on %d stored tuples, and parking them".formatted(failed);
    return taskGrowths
        .get()
        .thenCompose(tasks -> {
          List<Long> bytes =
              IntStream.range(0, held.partitions())
                  .mapToObj(it -> growths.getOrDefault(it, 0L) + Math.max(0, tasks.get(it)))
                  .toList();
          var request = new NodeRequest.Reserve(held.id(), held.revision(), bytes);
          String remedy = "mend the merge, take tuples out";
          return client
              .currentMap()
              .thenCompose(map -> NodeRoom.reserve(client, map, request, what, remedy));
        });
  }
}
