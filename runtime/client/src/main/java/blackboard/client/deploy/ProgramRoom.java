package blackboard.client.deploy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.context.ClientContext;
import blackboard.client.transport.Futures;
import blackboard.client.transport.Partitions;
import blackboard.program.Schema;
import blackboard.program.TupleCosts;
import blackboard.program.TupleType;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.SpaceSpec;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Refuses a program whose rules would give the stored tuples more tasks than a node can hold. A
 * partition or node that does not answer is passed over, and tuples may come meanwhile: a leader
 * whose tasks do not fit then waits and says so.
 */
record ProgramRoom(ClientContext client, SpaceSpec spec, Schema present, Schema next) {
  private static final long PATIENCE_MILLIS = 5000;

  CompletableFuture<?> check() {
    return growths()
        .thenCompose(growths ->
            growths.stream().allMatch(bytes -> bytes <= 0)
                ? completedFuture(true)
                : client.currentMap().thenCompose(map -> check(map, growths)).thenApply(_ -> true));
  }

  /** For each partition, what its replicas would grow by. */
  CompletableFuture<List<Long>> growths() {
    var before = new TupleCosts(present);
    var after = new TupleCosts(next);
    return present.types().stream().noneMatch(type -> after.of(type.id()) > before.of(type.id()))
        ? completedFuture(Collections.nCopies(spec.partitions(), 0L))
        : client.currentMap().thenCompose(_ -> client.onLoop(() -> growths(before, after)));
  }

  private CompletableFuture<List<Long>> growths(TupleCosts before, TupleCosts after) {
    Partitions partitions = client.open(spec).partitions;
    long millis = Math.min(PATIENCE_MILLIS, client.settings.timeoutMillis());
    return Futures.all(
        IntStream.range(0, spec.partitions())
            .mapToObj(partition ->
                partitions
                    .ask(partition, new Request.GetStats(), Reply.Stats.class, 0, millis)
                    .thenApply(stats -> growth(stats, before, after))
                    .exceptionally(_ -> 0L))
            .toList());
  }

  private long growth(Reply.Stats stats, TupleCosts before, TupleCosts after) {
    return stats.types().stream()
        .mapToLong(count ->
            present.types().stream()
                .filter(type -> type.name().equals(count.type()))
                .mapToLong(type -> count.tuples() * growth(type, before, after))
                .sum())
        .sum();
  }

  /** Only the tuples that a new merge leaves are dated, and {@link MergeTrial} counts those. */
  private long growth(TupleType type, TupleCosts before, TupleCosts after) {
    int id = type.id();
    boolean gainsMerge =
        type.merge() == null
            && next.types().stream().anyMatch(it -> it.id() == id && it.merge() != null);
    return (long) (gainsMerge ? after.ofTasks(id) : after.of(id)) - before.of(id);
  }

  private CompletableFuture<?> check(ClusterMap map, List<Long> growths) {
    var built = present.indexes().stream().map(it -> it.spec).toList();
    if (next.indexes().stream()
        .anyMatch(it -> present.type(it.spec.type()) != null && !built.contains(it.spec))) {
      return NodeRoom.forIndexes(client, map, NodeRoom.ofReplicas(spec.id(), growths::get));
    }
    return NodeRoom.forTasks(
        client,
        map,
        NodeRoom.ofReplicas(spec.id(), growths::get),
        // Takes wait for a stalled run.
        present.inRuns()
            ? "deploy rules that make fewer tasks, take tuples out unless a run has stopped for room"
            : "take tuples out");
  }
}
