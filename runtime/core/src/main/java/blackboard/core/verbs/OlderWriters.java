package blackboard.core.verbs;

import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Failure;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.ParkedWrites;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.UserCode;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.AddedFields;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.Tuple;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a writer who leaves added fields out from spoiling a row: by erasing what the records
 * inside it have gained, or with values that the program refuses beside those that stay.
 *
 * <p>Such a write is refused. In runs it is confirmed before it meets its row, and a rule may
 * change that meanwhile, so it is checked again when it does.
 */
final class OlderWriters {
  private record Place(Spot spot, long row) {
    static Place of(Parcel row) {
      return new Place(row.spot(), row.row());
    }
  }

  /** A larger inbox is too much to read for every write, so it is read only before a refusal. */
  private static final long ALWAYS_READ_BYTES = 64 << 10;

  private final Store store;
  private final Schema schema;

  /** The rows that will differ from the stored ones by then. */
  private final Map<Place, Optional<byte[]>> changed = new HashMap<>();

  private OlderWriters(Store store, Schema schema) {
    this.store = store;
    this.schema = schema;
  }

  /** Throws a {@link Refusal} if a row would be spoilt. A write may replace one several times. */
  static void requireSoundRows(List<Parcel> written, Store store, Schema schema) {
    var check = new OlderWriters(store, schema);
    if (written.stream().noneMatch(check::isPartial)) return;
    if (store.sizeBytes(Trees.INBOX) > ALWAYS_READ_BYTES && check.objection(written).isEmpty()) {
      return;
    }
    requireSoundRowsAfter(_ -> true, written, store, schema);
  }

  /** The same, exactly, if only some rows of the inbox come between. */
  static void requireSoundRowsAfter(
      Predicate<Row> comesFirst, List<Parcel> written, Store store, Schema schema) {
    var check = new OlderWriters(store, schema);
    check.foreseeWaitingEdits(
        comesFirst, written.stream().map(Place::of).collect(Collectors.toSet()));
    Optional<String> objection = check.objection(written);
    if (objection.isPresent()) throw new Refusal(Reply.Why.CONFLICT, objection.get());
  }

  /**
   * Whether a task could still change a row so that a write no longer fits it. Such a write can be
   * confirmed only as its run is admitted.
   */
  static boolean rulesMaySpoil(Request.Change change, Schema schema) {
    List<Tuple> written =
        switch (change) {
          case Request.Write it -> it.tuples();
          case Request.Append it -> it.tuples();
          default -> List.of();
        };
    return schema.rulesMaySpoil(written);
  }

  /** Parks a confirmed write under a number if it would spoil its row, and says whether it did. */
  static boolean parks(Parcel written, LongSupplier number, Context context, Schema schema) {
    if (!schema.inRuns() || schema.addedFields(written.type()) == null) {
      return false;
    }
    var check = new OlderWriters(context.store, schema);
    if (!check.isPartial(written)) return false;
    Optional<String> objection = check.objection(List.of(written));
    objection.ifPresent(why -> park(written, number.getAsLong(), why, context.store, schema));
    return objection.isPresent();
  }

  static void park(Parcel written, long number, String why, Store store, Schema schema) {
    var failure = new Failure("write " + Search.storedType(schema, written.type()).name(), why);
    new ParkedWrites(store).add(new ParkedWrites.Write(number, written, failure));
  }

  /** Starts over, with some rows as the writes and removals that wait for a run will leave them. */
  private void foreseeWaitingEdits(Predicate<Row> comesFirst, Set<Place> places) {
    changed.clear();
    store.scan(
        Trees.INBOX,
        waiting -> {
          if (Inbox.isFromClients(waiting) && comesFirst.test(waiting)) {
            foresee(Edit.CODEC.decode(waiting.bytes()), places);
          }
          return true;
        });
  }

  private void foresee(Edit edit, Set<Place> places) {
    if (edit instanceof Edit.Add add) {
      add.parcels().stream().filter(it -> places.contains(Place.of(it))).forEach(this::foresee);
    } else if (edit instanceof Edit.Remove(Spot spot, long row)) {
      changed.put(new Place(spot, row), Optional.empty());
    }
  }

  private void foresee(Parcel row) {
    AddedFields added = addedFields(row);
    if (added != null) {
      byte[] whole = replacedBy(row).map(it -> added.complete(row.bytes(), it)).orElse(row.bytes());
      changed.put(Place.of(row), Optional.of(whole));
    }
  }

  private Optional<String> objection(List<Parcel> written) {
    for (Parcel row : written) {
      AddedFields added = addedFields(row);
      if (added == null) continue;
      Optional<String> objection = replacedBy(row).flatMap(it -> objection(added, row, it));
      if (objection.isPresent()) return objection;
      foresee(row);
    }
    return Optional.empty();
  }

  private Optional<String> objection(AddedFields added, Parcel row, byte[] replaced) {
    TupleType type = schema.type(row.type());
    return added
        .strippedField(row.bytes(), replaced)
        .map(field ->
            ("the write changes %s in a stored %s, and would lose the data in fields that the records"
                    + " there have gained; give those fields too")
                .formatted(field, Search.storedType(schema, row.type()).name()))
        .or(() -> whyUnreadable(type, row.bytes(), added.complete(row.bytes(), replaced)));
  }

  private static Optional<String> whyUnreadable(
      @Nullable TupleType type, byte[] written, byte[] whole) {
    if (type == null || Arrays.equals(written, whole)) return Optional.empty();
    return UserCode.orElse(
        () -> {
          var _ = type.codec().decode(whole);
          return Optional.empty();
        },
        error ->
            Optional.of(
                ("the program does not accept this %s with the stored values of the fields that the"
                        + " write leaves out; give those fields too: %s")
                    .formatted(type.name(), error)));
  }

  private boolean isPartial(Parcel row) {
    AddedFields added = addedFields(row);
    return added != null && !added.isWhole(row.bytes());
  }

  /** None for a bag's tuple, which replaces nothing. */
  private @Nullable AddedFields addedFields(Parcel row) {
    AddedFields added = schema.addedFields(row.type());
    return added == null || schema.layout().types().get(row.type()).kind().isBag() ? null : added;
  }

  private Optional<byte[]> replacedBy(Parcel row) {
    return changed.computeIfAbsent(
        Place.of(row),
        _ ->
            Optional.ofNullable(
                store.get(Trees.tuples(row.type()), row.high(), row.low(), row.row())));
  }
}
