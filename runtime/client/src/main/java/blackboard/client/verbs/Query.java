package blackboard.client.verbs;

import blackboard.client.BlackboardException;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.context.CallContext;
import blackboard.client.context.OpenSpace;
import blackboard.client.transport.Futures;
import blackboard.client.typing.Answers;
import blackboard.client.typing.LookAlikes;
import blackboard.client.typing.ResolvedMatch;
import blackboard.client.typing.Types;
import blackboard.program.QueryDef;
import blackboard.program.TupleType;
import blackboard.program.budget.Budget;
import blackboard.wire.memory.Charge;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One question, answered by running the program's query here, over rows fetched from a snapshot.
 */
public record Query(
    CallContext space, Types types, QueryDef definition, Class<?> asked, Object question) {
  /** Past this a query is weighed, and all that run take turns if they hold too much together. */
  private static final long WORKING_BYTES = Runtime.getRuntime().maxMemory() / 64;

  public static Query of(CallContext space, Types types, Record question) {
    String name = question.getClass().getSimpleName();
    QueryDef definition = types.schema.query(name);
    if (definition == null)
      throw new Refused(Reason.NOT_FOUND, types.spec.name() + " has no query " + name);
    return new Query(
        space,
        types,
        definition,
        question.getClass(),
        LookAlikes.ASKED.convert(question, definition.question(), "the question"));
  }

  public <R> CompletableFuture<R> run(Class<R> answer, Executor mayBlock) {
    OpenSpace open = space.open;
    return open.client
        .onLoop(() ->
            space.reads.onSnapshot(
                0,
                open.partitions.count,
                space.timeoutMillis,
                version ->
                    CompletableFuture.supplyAsync(() -> answerAt(version), mayBlock)
                        // Unpinning and trying again belong to the loop.
                        .whenCompleteAsync((_, _) -> {}, open.client.network)))
        .thenApply(result -> new Answers(asked, definition.question()).convert(result, answer));
  }

  private Object answerAt(long version) {
    Budget budget = Budget.current();
    try (Charge _ = space.room.takeForQuery(WORKING_BYTES)) {
      if (space.room.isBounded()) budget.weighAfter(WORKING_BYTES);
      return answerAt(version, budget);
    } finally {
      budget.weighAfter(Long.MAX_VALUE);
    }
  }

  private Object answerAt(long version, Budget budget) {
    // Even if the query's code catches a failed fetch, its answer lacks some rows.
    var failure = new AtomicReference<@Nullable BlackboardException>();
    try {
      Object answer =
          budget.run(() -> {
            QueryRows.Source source =
                (type, key, row, bytes) ->
                    fetch(
                        type,
                        new Request.Fetch(
                            version, version, -1, type.id(), List.of(key), row, bytes));
            try (var rows =
                new QueryRows(
                    version, source, searcher(version), space.room, WORKING_BYTES, failure::set)) {
              return definition.body().apply(question, rows);
            }
          });
      if (failure.get() == null) return Objects.requireNonNull(answer, "it returned null");
    } catch (RuntimeException | VirtualMachineError e) {
      if (failure.get() == null)
        throw new Refused(Reason.INVALID, "the query " + definition.name() + " failed: " + e);
    }
    throw Objects.requireNonNull(failure.get());
  }

  private QueryRows.Searcher searcher(long version) {
    OpenSpace open = space.open;
    return (match, from, most, mostBytes) -> {
      ResolvedMatch search = types.search(match);
      return Futures.await(
          open.client.onLoop(() ->
              open.reads.heldPage(search, version, from, most, mostBytes, space.timeoutMillis)));
    };
  }

  private Reply.Fetched fetch(TupleType type, Request.Fetch request) {
    OpenSpace open = space.open;
    int partition = types.partitionOf(type, request.keys().getFirst());
    return Futures.await(
        open.client.onLoop(() ->
            open.partitions.read(partition, request, Reply.Fetched.class, space.timeoutMillis)));
  }
}
