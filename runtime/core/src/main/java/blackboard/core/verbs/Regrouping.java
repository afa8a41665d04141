package blackboard.core.verbs;

import blackboard.core.engine.Context;
import blackboard.core.engine.Failure;
import blackboard.core.engine.Parcel;
import blackboard.core.engine.ParkedArrivals;
import blackboard.core.engine.Spot;
import blackboard.core.engine.Trees;
import blackboard.core.engine.Tuples;
import blackboard.core.ledger.Regrouped;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Position;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets a bag's tuples arrive again, in their order, when it gains or loses a merge. The deploy held
 * the space first and found none of them leased, so nothing else refers to their rows.
 */
public record Regrouping(Context context, Schema schema, TupleType type) {
  private static final Codec<Boolean> MERGED = Codec.of(Boolean.class);
  private static final Codec<Long> MILLIS = Codec.of(Long.class);
  private static final Codec<Integer> REVISIONS = Codec.of(Integer.class);

  /** Beside the row of {@link Regrouped}. */
  private static final long NEWEST_ROW = 1;

  /**
   * The oldest revision that may see a store. A leader that restarts can be ahead of its space, and
   * its successor must not regroup back what has been written and leased since.
   */
  public static int leastRevision(Store store) {
    return Regrouped.of(store).revision();
  }

  /** The newest revision whose merges may have touched a store. */
  public static int newestRevision(Store store) {
    byte[] noted = store.get(Trees.META, Trees.META_REGROUPED, 0, NEWEST_ROW);
    return noted == null ? 0 : REVISIONS.decode(noted);
  }

  /** To be called before an engine of this program sees the store. */
  public static void prepare(Context context, Schema schema, int revision, long version) {
    Store store = context.store;
    if (revision > newestRevision(store)) {
      store.put(Trees.META, Trees.META_REGROUPED, 0, NEWEST_ROW, REVISIONS.encode(revision));
    }
    // A bag that the program has left out is noted too, since it may come back as the other kind.
    for (Layout.Type stored : schema.layout().types()) {
      boolean merged = stored.kind() != Layout.Kind.BAG;
      byte[] noted = store.get(Trees.META, Trees.META_BAGS, 0, stored.id());
      TupleType type = schema.type(stored.id());
      if (noted == null && stored.kind().isBag()) {
        store.put(Trees.META, Trees.META_BAGS, 0, stored.id(), MERGED.encode(merged));
      } else if (noted != null && type != null && MERGED.decode(noted) != merged) {
        store.put(Trees.META, Trees.META_BAGS, 0, stored.id(), MERGED.encode(merged));
        new Regrouped(revision, version).save(store);
        new Regrouping(context, schema, type).regroup();
      }
    }
  }

  private void regroup() {
    Store before = context.store.fork();
    int id = type.id();
    List.of(Trees.tuples(id), Trees.parked(id), Trees.leased(id), Trees.arrived(id))
        .forEach(context.store::clear);
    @Nullable Spot[] done = {null};
    before.scan(
        Trees.tuples(id),
        row -> {
          var parked = new ParkedArrivals(before, new Spot(id, row.high(), row.low()));
          if (parked.isEmpty()) {
            arriveAgain(row, before);
          } else if (!parked.spot().equals(done[0])) {
            done[0] = parked.spot();
            parked.forEachInOrder(context.nextNumber, each -> arriveAgain(each, before));
          }
          return true;
        });
    var waiting = new ArrayList<Row>();
    before.scan(Trees.INBOX, waiting::add);
    for (Row row : waiting) {
      Edit edit = atHome(Edit.CODEC.decode(row.bytes()));
      context.store.put(Trees.INBOX, row.high(), row.low(), row.row(), Edit.CODEC.encode(edit));
    }
  }

  private void arriveAgain(Row row, Store before) {
    Store store = context.store;
    int id = type.id();
    Parcel parcel = atHome(Parcel.of(id, row));
    byte[] failure = before.get(Trees.parked(id), row.high(), row.low(), row.row());
    byte[] arrived = before.get(Trees.arrived(id), row.high(), row.low(), row.row());
    boolean startsToWait =
        failure == null
            && type.merge() != null
            && !store.contains(Trees.tuples(id), row.high(), row.low(), parcel.row());
    Parcel placed;
    if (failure != null && type.merge() != null) {
      Failure why = Tuples.FAILURES.decode(failure);
      placed = Tuples.parkAside(store, parcel, why, context::newNumber);
      store.put(Trees.tuples(id), row.high(), row.low(), placed.row(), row.bytes());
    } else {
      placed = Tuples.add(store, schema, parcel, context::newNumber);
      if (failure != null) {
        store.put(Trees.parked(id), row.high(), row.low(), placed.row(), failure);
      }
    }
    if (startsToWait) {
      new ParkedArrivals(store, parcel.spot())
          .dateBefore(
              placed.row(), () -> arrived == null ? context.clockMillis : MILLIS.decode(arrived));
    }
    // A merged tuple is as old as the first that went into it.
    if (arrived != null
        && !store.contains(Trees.arrived(id), row.high(), row.low(), placed.row())) {
      store.put(Trees.arrived(id), row.high(), row.low(), placed.row(), arrived);
    }
  }

  private Edit atHome(Edit edit) {
    return switch (edit) {
      case Edit.Add add -> new Edit.Add(add.parcels().stream().map(this::atHome).toList());
      case Edit.Arrive sent -> new Edit.Arrive(sent.parcels().stream().map(this::atHome).toList());
      case Edit.GiveBack back ->
          new Edit.GiveBack(back.parcels().stream().map(this::atHome).toList());
      case Edit.PutBack back ->
          back.type() == type.id() ? atHome(new Edit.GiveBack(back.parcels())) : back;
      case Edit.Complete done ->
          new Edit.Complete(
              done.consumed(),
              done.outputs().stream()
                  .map(output -> new Edit.Output(atHome(output.parcel()), output.partition()))
                  .toList());
      case Edit.Remove remove -> remove;
    };
  }

  /** With the row that the new program gives it. */
  private Parcel atHome(Parcel parcel) {
    if (parcel.type() != type.id()) {
      return parcel;
    }
    long row = type.hasRows() ? type.placeOf(parcel.bytes()).map(Position::row).orElse(0L) : 0;
    return new Parcel(parcel.type(), parcel.high(), parcel.low(), row, parcel.bytes());
  }
}
