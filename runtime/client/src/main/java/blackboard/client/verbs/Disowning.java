package blackboard.client.verbs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.context.CallContext;
import blackboard.client.transport.CallParts;
import blackboard.client.transport.Futures;
import blackboard.client.transport.Partitions;
import blackboard.wire.FormatChange;
import blackboard.wire.space.DoubtId;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.TakeId;
import blackboard.wire.space.TakenTuples;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The first step of a return in a restored space. There a keyed take's reply may lie at its home,
 * apart from its tuples in doubt, and must give them up before they go back. If the return then
 * fails, they are still listed. On the loop thread.
 */
record Disowning(CallContext space, CallParts parts) {
  /** For one tuple. */
  CompletableFuture<Boolean> one(int partition, DoubtId id) {
    return isNeeded()
        ? list(partition, id, 1)
            .thenCompose(
                page -> disown(partition, page.stream().filter(it -> it.id().equals(id)).toList()))
        : completedFuture(true);
  }

  /** For a partition's tuples from an id on. */
  CompletableFuture<Boolean> from(int partition, DoubtId first) {
    if (!isNeeded()) return completedFuture(true);
    return list(partition, first, CallContext.MAX_PAGE)
        .thenCompose(page ->
            page.isEmpty()
                ? completedFuture(true)
                : disown(partition, page)
                    .thenCompose(_ -> from(partition, page.getLast().id().next())));
  }

  private boolean isNeeded() {
    return space.types().spec.firstVersion() > 0
        && space.open.client.level().has(FormatChange.PARTED_TAKES);
  }

  private CompletableFuture<List<Reply.Doubt>> list(int partition, DoubtId first, int most) {
    var request = new Request.ListDoubts(first, most);
    return space
        .open
        .partitions
        .ask(partition, request, Reply.Doubts.class, 0, space.timeoutMillis)
        .thenApply(Reply.Doubts::listed);
  }

  private CompletableFuture<Boolean> disown(int partition, List<Reply.Doubt> listed) {
    Map<TakeId, List<byte[]>> byTake = new LinkedHashMap<>();
    for (Reply.Doubt doubt : listed) {
      if (Resolving.obstacle(doubt.way()).isEmpty()) {
        byTake
            .computeIfAbsent(doubt.tuple().take(), _ -> new ArrayList<>())
            .add(doubt.tuple().bytes());
      }
    }
    Partitions partitions = space.open.partitions;
    Map<Integer, List<TakenTuples>> byHome = new TreeMap<>();
    byTake.forEach((take, tuples) ->
        byHome
            .computeIfAbsent(partitions.home(take.session()), _ -> new ArrayList<>())
            .add(TakenTuples.of(take, tuples)));
    // The return itself amends a reply that lies beside its tuple.
    byHome.remove(partition);
    return Futures.all(
            byHome.entrySet().stream().map(it -> send(it.getKey(), it.getValue())).toList())
        .thenApply(_ -> true);
  }

  private CompletableFuture<Reply.Counted> send(int home, List<TakenTuples> tuples) {
    return parts.send(
        () ->
            space.open.partitions.change(
                home,
                space.whileWanted(id -> new Request.Disown(id, tuples)),
                Reply.Counted.class,
                space.timeoutMillis),
        found -> found.count() > 0);
  }
}
