package blackboard.core.verbs;

import blackboard.core.engine.Engine;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.UserCode;
import blackboard.core.ledger.Ledger;
import blackboard.core.room.Surroundings;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.Tuple;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What the verbs share: it checks clients' tuples, and makes an edit now or in the next run. */
record Editor(
    Context context,
    Ledger ledger,
    Surroundings surroundings,
    Inbox inbox,
    WriteOrder order,
    Consumer<Parcel> onReturn) {
  NewerClients newerClients() {
    return new NewerClients(context, ledger, surroundings);
  }

  Refusal busy() {
    return new Refusal(
        Reply.Why.BUSY,
        "partition %d has too much work waiting; try again".formatted(context.partition));
  }

  Optional<Outcome> needKeys(List<Parcel> parcels, Turn turn) {
    return needKeys(parcels, _ -> false, turn);
  }

  /** The same for a change that also needs the keys of some bags that no task sees whole. */
  Optional<Outcome> needKeys(List<Parcel> parcels, Predicate<TupleType> also, Turn turn) {
    if (!turn.mayMeetReservations()) {
      return Optional.empty();
    }
    Predicate<TupleType> isNeeded = also.or(Editor::isSeenWhole);
    return turn.need(
        parcels.stream()
            .filter(parcel ->
                isAheadOfTheSpace()
                    || isNeeded.test(Search.type(turn.engine().schema(), parcel.type())))
            .map(Parcel::spot)
            .collect(Collectors.toCollection(LinkedHashSet::new)));
  }

  Reply edit(Edit edit, Engine engine) {
    if (engine.schema().inRuns()) {
      inbox.add(edit, order.run(), engine);
      return new Reply.Saved(order.run());
    }
    edit.make(context, engine);
    return saved();
  }

  Refusal notOwn() {
    return Refusal.invalid(
        "a tuple's key does not belong to partition %d".formatted(context.partition));
  }

  void admitOutputs() {
    if (ledger.phase().paused() || isAheadOfTheSpace()) {
      // They could still be in flight when the next revision starts.
      throw new Refusal(Reply.Why.BUSY, "the space is changing its program; try again");
    }
    if (inbox.isFull()) {
      throw busy();
    }
  }

  void returned(Engine engine, Spot spot, long row) {
    engine.returned(spot, row);
    byte[] bytes = context.store.get(Trees.tuples(spot.type()), spot.high(), spot.low(), row);
    if (bytes != null) {
      onReturn.accept(new Parcel(spot.type(), spot.high(), spot.low(), row, bytes));
    }
  }

  void refuseIfHeld() {
    if (context.held) {
      throw held();
    }
  }

  static Refusal held() {
    return new Refusal(Reply.Why.BUSY, "a deploy is checking the stored tuples; try again");
  }

  /** In runs, has one begin, so that the next backup sees a change of the bookkeeping. */
  void wantVersion(Schema schema) {
    if (schema.inRuns()) {
      Inbox.file(new Edit.Add(List.of()), order.run(), context, ledger);
    }
  }

  Reply saved() {
    return new Reply.Saved(ledger.version());
  }

  int partitionOf(Engine engine, Parcel parcel) {
    TupleType type = Search.type(engine.schema(), parcel.type());
    try {
      return type.partitionOf(parcel.high(), context.partitions);
    } catch (IllegalArgumentException outOfRange) {
      throw Refusal.invalid(String.valueOf(outOfRange.getMessage()));
    }
  }

  static void checkSize(String type, byte[] tuple) {
    if (tuple.length > Request.MAX_TUPLE_BYTES) {
      throw Refusal.invalid(
          "a %s has %d bytes; the limit is %d"
              .formatted(type, tuple.length, Request.MAX_TUPLE_BYTES));
    }
  }

  /** For a tuple that a client adds. */
  static Parcel newParcel(Engine engine, Tuple tuple) {
    Optional<String> undated = engine.schema().whyUndated(tuple);
    if (undated.isPresent()) throw new Refusal(Reply.Why.CONFLICT, undated.get());
    return parcel(engine, tuple);
  }

  static Parcel parcel(Engine engine, Tuple tuple) {
    TupleType type = Search.type(engine.schema(), tuple.type());
    checkSize(type.name(), tuple.bytes());
    return UserCode.orElse(
        () -> Parcel.of(type, type.codec().decode(tuple.bytes()), tuple.bytes()),
        error -> {
          throw Refusal.invalid(
              "the program does not accept this %s: %s".formatted(type.name(), error));
        });
  }

  /**
   * Whether this leader has only a newer program than the one whose tasks run elsewhere. Then it
   * cannot tell which bags those tasks see whole.
   */
  boolean isAheadOfTheSpace() {
    return context.revision > Math.max(1, ledger.phase().revision());
  }

  /** Whether tasks rely on seeing all there is at a key, so that it cannot change under them. */
  private static boolean isSeenWhole(TupleType type) {
    return !type.isBag() || type.guarded();
  }
}
