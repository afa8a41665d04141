package blackboard.client.deploy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.context.CallContext;
import blackboard.client.context.OpenSpace;
import blackboard.client.transport.Futures;
import blackboard.client.verbs.Resolving;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.FormatChange;
import blackboard.wire.space.Content;
import blackboard.wire.space.DoubtId;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.Tuple;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The tables' rows in doubt to which a deploy gives other keys. A return must not undo a removal
 * there either, so those keys are watched before the new program can change them.
 */
record MovingDoubts(OpenSpace open, @Nullable Schema present, Schema next) {
  /** For a held space, and the types whose keys may change. */
  CompletableFuture<?> expect(List<Integer> types) {
    if (!open.client.level().has(FormatChange.EXPECTED_ROWS)
        || types.stream().map(next::type).noneMatch(it -> it != null && !it.isBag())) {
      return completedFuture(true);
    }
    return open.client.onLoop(() -> open.partitions.onAll(it -> expectFrom(it, DoubtId.FIRST)));
  }

  private CompletableFuture<Boolean> expectFrom(int partition, DoubtId first) {
    var listing = new Request.ListDoubts(first, CallContext.MAX_PAGE);
    return open.partitions
        .ask(partition, listing, Reply.Doubts.class, 0, timeoutMillis())
        .thenApply(Reply.Doubts::listed)
        .thenCompose(page ->
            page.isEmpty()
                ? completedFuture(true)
                : CompletableFuture.supplyAsync(
                        () -> moving(partition, page), open.client.background)
                    .thenCompose(rows -> open.client.onLoop(() -> send(rows)))
                    .thenCompose(_ ->
                        open.client.onLoop(
                            () -> expectFrom(partition, page.getLast().id().next()))));
  }

  /** By their new partitions. It runs the programs' code. */
  private Map<Integer, List<Request.ExpectedRow>> moving(int from, List<Reply.Doubt> page) {
    Map<Integer, List<Request.ExpectedRow>> rows = new TreeMap<>();
    for (Reply.Doubt doubt : page) {
      Content.InDoubt row = doubt.tuple();
      Optional<Position> place = placeUnder(next, row);
      if (place.isEmpty() || place.equals(placeUnder(present, row))) continue;
      var session = Resolving.sessionOfMove(from, doubt.id(), new Tuple(row.type(), row.bytes()));
      partitionOf(row.type(), place.get())
          .ifPresent(to ->
              rows.computeIfAbsent(to, _ -> new ArrayList<>())
                  .add(new Request.ExpectedRow(session, row.type(), place.get())));
    }
    return rows;
  }

  private static Optional<Position> placeUnder(@Nullable Schema schema, Content.InDoubt row) {
    TupleType type = schema == null ? null : schema.type(row.type());
    return type == null || type.isBag() ? Optional.empty() : type.placeOf(row.bytes());
  }

  /** Empty for a key that is out of range, to which nothing can return. */
  private Optional<Integer> partitionOf(int type, Position place) {
    try {
      return Optional.of(
          next.layout().types().get(type).partitionOf(place.key(), open.partitions.count));
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  private CompletableFuture<List<Reply.Saved>> send(Map<Integer, List<Request.ExpectedRow>> rows) {
    return Futures.all(
        rows.entrySet().stream()
            .map(it ->
                open.partitions.change(
                    it.getKey(),
                    id -> new Request.ExpectRows(id, it.getValue()),
                    Reply.Saved.class,
                    timeoutMillis()))
            .toList());
  }

  private long timeoutMillis() {
    return open.client.settings.timeoutMillis();
  }
}
