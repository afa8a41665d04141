package blackboard.client.idempotency;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.context.OpenSpace;
import blackboard.client.transport.Futures;
import blackboard.client.transport.ReplyRoom;
import blackboard.client.typing.ResolvedMatch;
import blackboard.client.typing.Types;
import blackboard.program.AddedFields;
import blackboard.program.TupleType;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Position;
import blackboard.wire.space.Tuple;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Settles the repeat of a write whose key a release up to 0.4.0 has noted, without saying whether
 * the write gave added fields their defaults or left them off. If the stored rows have those
 * defaults, it makes no difference.
 */
record StoredDefaults(IdempotentCall call, Types types) {
  /** Each row costs a read. */
  private static final int MOST_ROWS = 1000;

  private record Row(Tuple tuple, TupleType type, Position position) {}

  /**
   * Ends as {@link Unknown} unless each of these rows is stored with the defaults that it gives.
   */
  CompletableFuture<Boolean> confirm(List<Tuple> rows) {
    OpenSpace open = call.space().open;
    return CompletableFuture.supplyAsync(
            () -> rows.stream().limit(MOST_ROWS).map(this::locate).toList(), open.client.background)
        .thenCompose(all ->
            open.client.onLoop(() ->
                Futures.all(
                    all.stream()
                        .map(it -> it.map(this::isStored).orElseGet(() -> completedFuture(false)))
                        .toList())))
        .handle((stored, failure) -> {
          if (failure == null && stored.size() == rows.size() && !stored.contains(false))
            return true;
          throw new Unknown(
              Reason.INVALID,
              ("a write of these tuples is saved under the idempotency key '%s', but an older release did"
                      + " not note whether it gave the fields that have their defaults here")
                  .formatted(call.key()));
        });
  }

  /** What a merge has stored says nothing of one tuple. */
  private Optional<Row> locate(Tuple tuple) {
    TupleType type = types.bind(tuple.type()).type();
    return type.isBag()
        ? Optional.empty()
        : type.placeOf(tuple.bytes()).map(it -> new Row(tuple, type, it));
  }

  private CompletableFuture<Boolean> isStored(Row row) {
    int partition = types.partitionOf(row.type(), row.position().key());
    var filter = new Filter(row.type().id(), Optional.of(row.position().key()), List.of());
    var search =
        new ResolvedMatch(
            filter,
            partition,
            partition + 1,
            !types.schema.inRuns(),
            false,
            Optional.empty(),
            Optional.empty());
    return call.space()
        .open
        .reads
        .firstPage(search, MOST_ROWS, call.leftMillis(), ReplyRoom.UNBOUNDED)
        .thenApply(page ->
            page.found().stream()
                .anyMatch(it ->
                    it.position().equals(row.position())
                        && hasDefaultsOf(row.tuple(), it.bytes())));
  }

  private boolean hasDefaultsOf(Tuple given, byte[] stored) {
    AddedFields fields = Objects.requireNonNull(types.schema.addedFields(given.type()));
    int firstDefault = types.schema.layout().types().get(given.type()).required();
    while (fields.hasDataAfter(firstDefault, given.bytes())) firstDefault++;
    return !fields.hasDataAfter(
        firstDefault, fields.first(fields.fieldCount(given.bytes()), stored));
  }
}
