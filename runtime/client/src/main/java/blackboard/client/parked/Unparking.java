package blackboard.client.parked;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.context.CallContext;
import blackboard.client.context.FreshRun;
import blackboard.client.reads.Tokens;
import blackboard.client.transport.CallParts;
import blackboard.client.transport.Futures;
import blackboard.client.transport.Partitions;
import blackboard.client.typing.Types;
import blackboard.program.Discards;
import blackboard.program.Layout;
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

/** Retries and discards parked tasks. */
public final class Unparking {

  private final CallContext space;
  private final Partitions partitions;
  private final Types types;
  private final DiscardCheck check;
  private final FreshRun freshRun;
  private final CallParts parts;

  public Unparking(CallContext space, Types types) {
    this.space = space;
    this.partitions = space.open.partitions;
    this.types = types;
    this.check = new DiscardCheck(space, types);
    this.parts = new CallParts(space.open.client.network);
    this.freshRun = new FreshRun(space);
  }

  public CompletableFuture<Long> unpark(Optional<String> id, boolean discard) {
    Optional<Tokens.ParkedTask> one = id.map(this::task);
    return space.open.client.onLoop(() ->
        parts.outcome(
            one.map(task -> discard ? discard(task) : unconditionally(task, false))
                .orElseGet(
                    () -> discard ? discardAll() : typesWithTasks().thenCompose(this::retryAll))));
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
    return Futures.all(calls).thenApply(counts -> counts.stream().mapToLong(it -> it).sum());
  }

  private CompletableFuture<Long> inPages(
      int partition, int type, boolean drop, Optional<Reply.Unparked.Rest> rest, long count) {
    return send(partition, id -> new Request.Unpark(id, type, Optional.empty(), drop, rest))
        .thenCompose(page ->
            page.rest().isPresent()
                ? inPages(partition, type, drop, page.rest(), count + page.count())
                : completedFuture(count + page.count()));
  }

  private CompletableFuture<List<Reply.ParkedTask>> list(int partition, Request.ListParked list) {
    return partitions
        .ask(partition, list, Reply.ParkedTasks.class, 0, space.timeoutMillis)
        .thenApply(Reply.ParkedTasks::tasks);
  }

  private CompletableFuture<Reply.Unparked> send(
      int partition, Function<RequestId, Request.Change> change) {
    return freshRun
        .await()
        .thenCompose(_ ->
            parts.send(
                () ->
                    partitions.change(
                        partition,
                        space.whileWanted(change),
                        Reply.Unparked.class,
                        space.timeoutMillis),
                page -> page.count() > 0));
  }
}
