package blackboard.client.parked;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.context.CallContext;
import blackboard.client.reads.Tokens;
import blackboard.client.transport.Futures;
import blackboard.client.transport.Partitions;
import blackboard.client.typing.Types;
import blackboard.client.writes.Writes;
import blackboard.program.Discards;
import blackboard.program.Layout;
import blackboard.wire.space.PartitionTable;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Retries and discards parked tasks. */
public final class Unparking {

  private final CallContext space;
  private final Partitions partitions;
  private final Types types;
  private final DiscardCheck check;
  private final PartitionTable table;

  /** All parts of the call wait for the same one. */
  private @Nullable CompletableFuture<Reply.Version> freshRun;

  public Unparking(CallContext space, Types types) {
    this.space = space;
    this.partitions = space.open.partitions;
    this.types = types;
    this.check = new DiscardCheck(space, types);
    this.table = Layout.tableOf(types.spec);
  }

  public CompletableFuture<Long> unpark(Optional<String> id, boolean discard) {
    Optional<Tokens.ParkedTask> one = id.map(this::task);
    return space.open.client.onLoop(() ->
        one.map(task -> discard ? discard(task) : unconditionally(task, false))
            .orElseGet(
                () -> discard ? discardAll() : typesWithTasks().thenCompose(this::retryAll)));
  }

  public CompletableFuture<Long> discardAnyway(String id) {
    Tokens.ParkedTask task = task(id);
    return space.open.client.onLoop(() -> unconditionally(task, true));
  }

  private Tokens.ParkedTask task(String id) {
    return Tokens.read(id, Tokens.ParkedTask.class, "a parked task", partitions);
  }

  private CompletableFuture<Long> discard(Tokens.ParkedTask task) {
    return check
        .deployedAt(IntStream.of(task.partition()))
        .thenCompose(deployed -> check.requireAll(Set.of(task.type()), deployed.schema))
        .thenCompose(_ ->
            send(
                task.partition(),
                id -> Request.Unpark.dropIfAllowed(id, task.type(), task.position())))
        .thenApply(Reply.Unparked::count);
  }

  private CompletableFuture<Long> unconditionally(Tokens.ParkedTask task, boolean drop) {
    return send(
            task.partition(),
            id ->
                new Request.Unpark(
                    id, task.type(), Optional.of(task.position()), drop, Optional.empty()))
        .thenApply(Reply.Unparked::count);
  }

  /** The leaders are asked, since a deploy that this client has missed may have added types. */
  private CompletableFuture<Set<Integer>> typesWithTasks() {
    Set<Integer> found = new TreeSet<>();
    return partitions.onAll(partition -> addTypes(partition, 0, found)).thenApply(_ -> found);
  }

  private CompletableFuture<Boolean> addTypes(int partition, int from, Set<Integer> found) {
    return list(partition, new Request.ListParked(1, from, Optional.empty()))
        .thenCompose(tasks -> {
          if (tasks.isEmpty()) return completedFuture(true);
          found.add(tasks.getFirst().type());
          return addTypes(partition, tasks.getFirst().type() + 1, found);
        });
  }

  /** A merge parks tuples too, and so may a rule that has gone since, and a run's grown table. */
  private static Set<Integer> typesThatPark(Types types) {
    Set<Integer> candidates = new TreeSet<>();
    Layout layout = Layout.decode(types.spec.layout());
    for (Layout.Type type : layout.types()) {
      boolean parksWrites = layout.inRuns() && type.storedFields().count() > type.required();
      if (type.kind().isBag() || parksWrites) candidates.add(type.id());
    }
    return candidates;
  }

  private CompletableFuture<Long> retryAll(Set<Integer> found) {
    Set<Integer> candidates = typesThatPark(types);
    candidates.addAll(found);
    return everywhere(
        candidates,
        (partition, type) ->
            inPages(partition, type, false, Optional.empty(), 0)
                .exceptionallyCompose(failure ->
                    // Only a partition can tell if its program lacks the type, or just this copy.
                    types.schema.type(type) == null && Futures.isRefusal(failure, Reason.INVALID)
                        ? completedFuture(0L)
                        : failedFuture(failure)));
  }

  private CompletableFuture<Long> discardAll() {
    return check.deployedAt(IntStream.range(0, partitions.count)).thenCompose(this::discardAll);
  }

  private CompletableFuture<Long> discardAll(Types deployed) {
    Set<Integer> candidates = typesThatPark(deployed);
    boolean anyGuarded =
        candidates.removeIf(type -> Discards.objection(deployed.schema, type).isPresent());
    return (anyGuarded ? typesWithTasks() : completedFuture(Set.<Integer>of()))
        .thenCompose(found -> {
          candidates.addAll(found);
          return check.requireAll(found, deployed.schema);
        })
        .thenCompose(_ ->
            everywhere(
                candidates,
                (partition, type) -> inPages(partition, type, true, Optional.empty(), 0)));
  }

  private interface Part {
    CompletableFuture<Long> at(int partition, int type);
  }

  private CompletableFuture<Long> everywhere(Set<Integer> candidates, Part part) {
    List<CompletableFuture<Long>> calls = new ArrayList<>();
    for (int type : candidates) {
      for (int partition = 0; partition < partitions.count; partition++) {
        calls.add(part.at(partition, type));
      }
    }
    return sum(calls);
  }

  /** A part that found no task has changed nothing, so it does not make a refusal unsure. */
  private static CompletableFuture<Long> sum(List<CompletableFuture<Long>> calls) {
    return Futures.ended(calls)
        .thenCompose(allDone ->
            allDone
                ? completedFuture(calls.stream().mapToLong(CompletableFuture::resultNow).sum())
                : failedFuture(
                    Writes.failure(
                        calls.stream()
                            .filter(it -> it.isCompletedExceptionally() || it.resultNow() > 0)
                            .toList(),
                        "the call")));
  }

  private CompletableFuture<Long> inPages(
      int partition, int type, boolean drop, Optional<Reply.Unparked.Rest> rest, long count) {
    return after(
            count,
            send(partition, id -> new Request.Unpark(id, type, Optional.empty(), drop, rest)))
        .thenCompose(page ->
            page.rest().isPresent()
                ? inPages(partition, type, drop, page.rest(), count + page.count())
                : completedFuture(count + page.count()));
  }

  /** A step that follows the change of so many tasks. */
  private static <T> CompletableFuture<T> after(long count, CompletableFuture<T> step) {
    return step.exceptionallyCompose(failure ->
        failedFuture(
            count > 0 && Futures.cause(failure) instanceof Refused refused
                ? new Unknown(
                    refused.reason(), "only part of the call was saved: " + refused.getMessage())
                : failure));
  }

  private CompletableFuture<List<Reply.ParkedTask>> list(int partition, Request.ListParked list) {
    return partitions
        .ask(partition, list, Reply.ParkedTasks.class, 0, space.timeoutMillis)
        .thenApply(Reply.ParkedTasks::tasks);
  }

  private CompletableFuture<Reply.Unparked> send(
      int partition, Function<RequestId, Request.Change> change) {
    return afterEarlierWrites(partition)
        .thenCompose(_ ->
            partitions.change(
                partition, space.whileWanted(change), Reply.Unparked.class, space.timeoutMillis));
  }

  /** A later tier acts at its own next run, but keeps confirmed writes for the first tier's. */
  private CompletableFuture<?> afterEarlierWrites(int partition) {
    if (table.tierOf(partition) == 0) return completedFuture(true);
    if (freshRun == null)
      freshRun = space.open.client.onLoop(() -> space.open.reads.fresh(space.timeoutMillis));
    return freshRun;
  }
}
