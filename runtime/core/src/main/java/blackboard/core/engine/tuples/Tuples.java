package blackboard.core.engine.tuples;

import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.AddedFields;
import blackboard.program.Layout;
import blackboard.program.Merges;
import blackboard.program.Retries;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.program.budget.Budget;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Away;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import java.util.Arrays;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.BinaryOperator;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/**
 * How tuples enter and leave a store, with no thought of the tasks that follow. The leader uses it
 * on its live store, and any replica to complete a snapshot with what arrived late.
 */
public final class Tuples {
  /** The token of a lease's term that nobody holds, and that is the pause between two attempts. */
  public static final long PAUSE_TOKEN = Long.MIN_VALUE;

  /** A stored term begins with its token. */
  private static final byte[] PAUSE_START = Codec.of(Long.class).encode(PAUSE_TOKEN);

  /** A snapshot numbers the tuples that were on their way from here, behind all stored ones. */
  public static final long FIRST_LATE_ROW = 1L << 61;

  public static final Codec<Failure> FAILURES = Codec.of(Failure.class);
  private static final Codec<Integer> COUNTS = Codec.of(Integer.class);

  private static final String MERGE = "merge ";

  /** Its first word tells replicas not to repeat the merge: see {@link OvertaxedMerges}. */
  private static final String NO_ROOM = "OutOfMemoryError: no room for its result";

  /** A merge that makes no more than this costs less than parking its arrival. */
  private static final int PARKING_BYTES = 160;

  private Tuples() {}

  /**
   * Stores a table's row or a bag's new tuple, and returns it as it now lies. A tuple of a type
   * that the program has dropped is kept too, for a rollback to find.
   */
  public static Parcel add(Store store, Schema schema, Parcel parcel, LongSupplier numbers) {
    return add(store, schema, parcel, numbers, _ -> true);
  }

  /** The same, but a merge that makes more than it takes fails unless it is granted the bytes. */
  public static Parcel add(
      Store store, Schema schema, Parcel parcel, LongSupplier numbers, LongPredicate mayGrow) {
    TupleType type = schema.type(parcel.type());
    BinaryOperator<Object> merge = type == null ? null : type.merge();
    int tree = Trees.tuples(parcel.type());
    Parcel placed = parcel;
    if (type != null && merge != null) {
      byte[] waiting = store.get(tree, parcel.high(), parcel.low(), parcel.row());
      if (waiting != null) {
        placed = merged(store, schema, type, merge, waiting, parcel, numbers, mayGrow);
      } else {
        placed = withDefaults(schema, parcel);
      }
    } else if (type == null) {
      placed = undeclared(store, schema.layout().types().get(parcel.type()), parcel, numbers);
    } else if (type.isBag()) {
      placed = withDefaults(schema, parcel).atRow(numbers.getAsLong());
    }
    store.put(tree, placed.high(), placed.low(), placed.row(), placed.bytes());
    return placed;
  }

  private static Parcel undeclared(
      Store store, Layout.Type type, Parcel parcel, LongSupplier numbers) {
    if (type.kind() == Layout.Kind.BAG) {
      return parcel.atRow(numbers.getAsLong());
    }
    if (type.kind().isBag()
        && store.contains(Trees.tuples(type.id()), parcel.high(), parcel.low(), parcel.row())) {
      var failure = new Failure(MERGE + type.name(), "the program had left this type out");
      return parkAside(store, parcel, failure, numbers);
    }
    return parcel;
  }

  /** A client's row, with the fields of the one that it replaces which that client did not know. */
  public static Parcel completed(Store store, Schema schema, Parcel written) {
    AddedFields added = schema.addedFields(written.type());
    if (added == null
        || schema.layout().types().get(written.type()).kind().isBag()
        || added.isWhole(written.bytes())) {
      return written;
    }
    byte[] replaced =
        store.get(Trees.tuples(written.type()), written.high(), written.low(), written.row());
    return replaced == null
        ? withDefaults(schema, written)
        : written.withBytes(added.complete(written.bytes(), replaced));
  }

  /** For a tuple that meets no other, from which to take the fields that it skips. */
  public static Parcel withDefaults(Schema schema, Parcel tuple) {
    AddedFields added = schema.addedFields(tuple.type());
    return added == null ? tuple : tuple.withBytes(added.filled(tuple.bytes(), null));
  }

  /** If the merge fails, the new tuple is parked in a row of its own and nothing is lost. */
  private static Parcel merged(
      Store store,
      Schema schema,
      TupleType type,
      BinaryOperator<Object> merge,
      byte[] waiting,
      Parcel parcel,
      LongSupplier numbers,
      LongPredicate mayGrow) {
    Failure failure;
    try {
      byte[] arrived = parcel.bytes();
      Parcel folded =
          Budget.current()
              .run(() -> Merges.fold(schema, type, merge, waiting, arrived, Parcel::of));
      Outputs.checkSize(type, folded.bytes().length);
      int madeBytes = folded.bytes().length - waiting.length - arrived.length;
      if (!folded.spot().equals(parcel.spot()) || folded.row() != parcel.row()) {
        failure = new Failure(MERGE + type.name(), "the merge changed the key or the row");
      } else if (madeBytes > PARKING_BYTES && !mayGrow.test(madeBytes - Store.ROW_OVERHEAD_BYTES)) {
        failure = new Failure(MERGE + type.name(), NO_ROOM);
      } else {
        failure = null;
        parcel = folded;
      }
    } catch (Throwable thrown) {
      failure = Failure.of(MERGE + type.name(), thrown);
    }
    if (failure == null) {
      // The tuple that failed a task is no more, so the merged one gets a chance of its own.
      store.remove(Trees.parked(type.id()), parcel.high(), parcel.low(), parcel.row());
      return parcel;
    }
    return parkAside(store, parcel, failure, numbers);
  }

  /**
   * Finds a merged bag's tuple a row of its own, marked as parked. The caller stores it there. It
   * lies after the others at its key, whose numbers may be those of a backup's partition.
   */
  public static Parcel parkAside(Store store, Parcel parcel, Failure why, LongSupplier numbers) {
    long row =
        Math.max(
            Long.MIN_VALUE + numbers.getAsLong(),
            new ParkedArrivals(store, parcel.spot()).nextRow());
    while (store.contains(Trees.tuples(parcel.type()), parcel.high(), parcel.low(), row)) {
      row++;
    }
    store.put(Trees.parked(parcel.type()), parcel.high(), parcel.low(), row, why.encode());
    return parcel.atRow(row);
  }

  /** A tuple that is known to be there. */
  public static Row at(Store store, int type, Position position) {
    Key key = position.key();
    byte[] bytes = store.get(Trees.tuples(type), key.high(), key.low(), position.row());
    return new Row(key.high(), key.low(), position.row(), Objects.requireNonNull(bytes));
  }

  /** Cuts the error of a tuple to its start, if it is parked. */
  public static void shortenFailure(Store store, Parcel tuple) {
    int tree = Trees.parked(tuple.type());
    byte[] failure = store.get(tree, tuple.high(), tuple.low(), tuple.row());
    if (failure != null) {
      byte[] shorter = FAILURES.encode(FAILURES.decode(failure).shortened());
      store.put(tree, tuple.high(), tuple.low(), tuple.row(), shorter);
    }
  }

  static boolean isFailedMerge(byte[] failure) {
    return FAILURES.decode(failure).rule().startsWith(MERGE);
  }

  /** Removes a tuple and all that is noted about it; returns whether it was there. */
  public static boolean remove(Store store, int type, long high, long low, long row) {
    if (ParkedArrivals.mayBeAt(row) && !store.isEmpty(Trees.parked(type))) {
      new ParkedArrivals(store, new Spot(type, high, low)).passDateOn(row);
    }
    store.remove(Trees.parked(type), high, low, row);
    store.remove(Trees.leased(type), high, low, row);
    store.remove(Trees.leased(type), high, low, ~row);
    store.remove(Trees.arrived(type), high, low, row);
    return store.remove(Trees.tuples(type), high, low, row);
  }

  /** A stored tuple with what is noted about it, for a take that is about to remove it. */
  public static Away away(Store store, TupleType type, Row row) {
    Arrival arrived = Arrival.of(store, type.id(), row.high(), row.low(), row.row());
    boolean isNumbered = type.isBag() && type.merge() == null;
    return new Away(
        new Position(new Key(row.high(), row.low()), row.row()),
        row.bytes(),
        isNumbered,
        arrived == null ? OptionalLong.empty() : OptionalLong.of(arrived.millis()),
        isNumbered ? deliveries(store, new Spot(type.id(), row.high(), row.low()), row.row()) : 0,
        arrived == null ? Arrival.NO_NUMBER : arrived.number());
  }

  /**
   * Puts a taken tuple back in its place, with its age and its count of deliveries, and returns
   * what then lies there. What came to its row meanwhile is newer: a table's row stays, and a
   * merged bag's tuple is folded in after it.
   */
  public static Parcel putBack(
      Store store, Schema schema, int type, Away tuple, LongSupplier numbers) {
    Layout.Kind kind = schema.layout().types().get(type).kind();
    Key key = tuple.position().key();
    long high = key.high();
    long low = key.low();
    long row = tuple.position().row();
    byte[] newer = store.get(Trees.tuples(type), high, low, row);
    if (newer != null && !kind.isBag()) {
      return new Parcel(type, high, low, row, newer);
    }
    boolean isPlain = kind == Layout.Kind.BAG;
    if (isPlain && (!tuple.isNumbered() || newer != null)) {
      row = numbers.getAsLong();
    }
    store.put(Trees.tuples(type), high, low, row, tuple.bytes());
    if (tuple.arrivedMillis().isPresent()) {
      new Arrival(tuple.arrivedMillis().getAsLong(), tuple.arrivalNumber())
          .save(store, type, high, low, row);
    } else {
      store.remove(Trees.arrived(type), high, low, row);
    }
    if (isPlain && tuple.deliveries() > 0) {
      setDeliveries(store, new Spot(type, high, low), row, tuple.deliveries());
    }
    if (!isPlain && newer != null) {
      Parcel merged = add(store, schema, new Parcel(type, high, low, row, newer), numbers);
      if (merged.row() == row) {
        return merged;
      }
      // The newer one is now parked in a row of its own, and its mark must not stay with this one.
      store.remove(Trees.parked(type), high, low, row);
    }
    return new Parcel(type, high, low, row, tuple.bytes());
  }

  /** How often a tuple has been leased before. That lies at the complement of its row. */
  public static int deliveries(Store store, Spot spot, long row) {
    byte[] stored = store.get(Trees.leased(spot.type()), spot.high(), spot.low(), ~row);
    return stored == null ? 0 : COUNTS.decode(stored);
  }

  /** Whether at least so many of a tuple's leases have ended without a completion. */
  public static boolean hasFailed(int times, Store store, int type, long high, long low, long row) {
    return times == 0 || deliveries(store, new Spot(type, high, low), row) >= times;
  }

  /** Whether a tuple has had its last attempt, and is left to the rule that gives it up. */
  public static boolean isSpent(Store store, TupleType type, Row row) {
    Retries retries = type.retries();
    return retries != null
        && hasFailed(retries.attempts(), store, type.id(), row.high(), row.low(), row.row());
  }

  public static void setDeliveries(Store store, Spot spot, long row, int count) {
    store.put(Trees.leased(spot.type()), spot.high(), spot.low(), ~row, COUNTS.encode(count));
  }

  /** Whether a tuple is parked or leased: readers see it, but no rule may take it. */
  public static boolean isAside(Store store, int type, long high, long low, long row) {
    if (store.contains(Trees.parked(type), high, low, row)) return true;
    byte[] term = store.get(Trees.leased(type), high, low, row);
    return term != null && !isPause(term);
  }

  private static boolean isPause(byte[] term) {
    return term.length > PAUSE_START.length
        && Arrays.equals(term, 0, PAUSE_START.length, PAUSE_START, 0, PAUSE_START.length);
  }

  /** Whether no rule may take a tuple, since it is aside or behind one that is parked. */
  public static boolean isWithheld(Store store, TupleType type, Row row) {
    return isAside(store, type.id(), row.high(), row.low(), row.row())
        || isHeldBack(store, type, row.high(), row.low(), row.row());
  }

  /** The same for a client, who must also wait out the pause between two attempts. */
  public static boolean isWithheldFromClients(Store store, TupleType type, Row row) {
    return store.contains(Trees.parked(type.id()), row.high(), row.low(), row.row())
        || store.contains(Trees.leased(type.id()), row.high(), row.low(), row.row())
        || isHeldBack(store, type, row.high(), row.low(), row.row());
  }

  /** Whether a tuple must stay behind an older one that is parked at its key. */
  public static boolean isHeldBack(Store store, TupleType type, long high, long low, long row) {
    if (!type.keepsOrder() || store.isEmpty(Trees.parked(type.id()))) {
      return false;
    }
    Row parked = store.firstAt(Trees.parked(type.id()), high, low, Long.MIN_VALUE);
    return parked != null && parked.row() < row;
  }

  public static long parkedCount(Store store) {
    long count = new ParkedWrites(store).count();
    for (int type = Trees.typeOf(store.treeCount()); type >= 0; type--) {
      count += store.rowCount(Trees.parked(type));
    }
    return count;
  }
}
