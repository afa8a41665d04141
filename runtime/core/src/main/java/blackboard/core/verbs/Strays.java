package blackboard.core.verbs;

import blackboard.core.engine.Engine;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Failure;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.Layout;
import blackboard.program.TupleType;
import java.util.Optional;

/**
 * Bags' tuples that came back from a take to a program which refuses them, or keys them otherwise.
 * They are parked at their old keys, and never freed there while that is so.
 */
final class Strays {
  private static final String RULE = "a cancelled take";
  private static final Failure UNWANTED =
      new Failure(RULE, "the program has changed and does not accept it");
  private static final Failure IMMOVABLE =
      new Failure(
          RULE, "its key has changed, and it cannot be sent there; discard it and write it again");

  private Strays() {}

  static boolean isOne(Parcel parcel, Engine engine) {
    TupleType type = engine.schema().type(parcel.type());
    return type != null
        && type.placeOf(parcel.bytes()).filter(at -> at.key().equals(parcel.key())).isEmpty();
  }

  static void park(Parcel parcel, Layout.Kind kind, Context context) {
    Parcel placed;
    if (kind == Layout.Kind.BAG) {
      placed = parcel.atRow(context.newNumber());
      mark(placed, UNWANTED, context);
    } else {
      placed = Tuples.parkAside(context.store, parcel, UNWANTED, context::newNumber);
    }
    context.store.put(
        Trees.tuples(parcel.type()), parcel.high(), parcel.low(), placed.row(), parcel.bytes());
  }

  static boolean isParked(Store store, int type, Row tuple) {
    byte[] failure = store.get(Trees.parked(type), tuple.high(), tuple.low(), tuple.row());
    return failure != null && Tuples.FAILURES.decode(failure).rule().equals(RULE);
  }

  /** The tuple that a row of {@link Trees#parked} marks, if it still is a stray. */
  static Optional<Parcel> find(int type, Row parked, Context context, Engine engine) {
    if (!Tuples.FAILURES.decode(parked.bytes()).rule().equals(RULE)) {
      return Optional.empty();
    }
    return Optional.ofNullable(
            context.store.get(Trees.tuples(type), parked.high(), parked.low(), parked.row()))
        .map(bytes -> new Parcel(type, parked.high(), parked.low(), parked.row(), bytes))
        .filter(parcel -> isOne(parcel, engine));
  }

  /** How one gets to its new key, which is like a lease's output. Otherwise its mark says why. */
  static Optional<Edit.Output> wayOut(Parcel stray, TupleType type, Context context) {
    Optional<Edit.Output> way =
        type.placeOf(stray.bytes())
            .flatMap(at -> {
              var moved =
                  new Parcel(type.id(), at.key().high(), at.key().low(), at.row(), stray.bytes());
              try {
                return Optional.of(
                    new Edit.Output(moved, type.partitionOf(at.key(), context.partitions)));
              } catch (IllegalArgumentException _) {
                return Optional.empty();
              }
            });
    if (way.isPresent()
        && type.whyNoOutput(context.isInEarlierTier(way.get().partition())).isEmpty()) {
      return way;
    }
    mark(stray, way.isPresent() ? IMMOVABLE : UNWANTED, context);
    return Optional.empty();
  }

  private static void mark(Parcel at, Failure why, Context context) {
    context.store.put(
        Trees.parked(at.type()), at.high(), at.low(), at.row(), Tuples.FAILURES.encode(why));
  }
}
