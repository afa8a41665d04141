package blackboard.core.verbs;

import blackboard.core.engine.Engine;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.ParkedWrites;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.engine.tuples.Vacancies;
import blackboard.core.store.Store;
import blackboard.program.Layout;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Since;
import blackboard.wire.space.Away;
import blackboard.wire.space.DoubtId;
import blackboard.wire.space.Position;
import blackboard.wire.space.TraceEvent;
import blackboard.wire.space.Tuple;
import java.util.List;
import java.util.OptionalLong;

/** A client's checked change of tuples: made at once, or kept in the inbox until its run. */
public sealed interface Edit {
  Codec<Edit> CODEC = Codec.of(Edit.class);

  void make(Context context, Engine engine);

  record Add(List<Parcel> parcels) implements Edit {
    @Override
    public void make(Context context, Engine engine) {
      var parked = new ParkedWrites(context.store);
      boolean mayOvertake = engine.schema().inRuns() && parked.count() > 0;
      for (Parcel written : parcels) {
        if (OlderWriters.parks(written, context::newNumber, context, engine.schema())) {
          mayOvertake = true;
        } else {
          if (mayOvertake) parked.overtake(written);
          store(written, context, engine);
        }
      }
    }

    static void store(Parcel written, Context context, Engine engine) {
      Parcel parcel = Tuples.completed(context.store, engine.schema(), written);
      if (context.traced) {
        context.trace(time -> new TraceEvent.Wrote(time, parcel.tuple()));
      }
      engine.add(parcel);
    }
  }

  record Remove(Spot spot, long row) implements Edit {
    @Override
    public void make(Context context, Engine engine) {
      byte[] bytes = context.store.get(Trees.tuples(spot.type()), spot.high(), spot.low(), row);
      if (bytes != null) {
        context.trace(time -> new TraceEvent.Removed(time, new Tuple(spot.type(), bytes)));
        engine.remove(spot, row);
      } else {
        Vacancies.forget(context.store, spot.type(), spot.high(), spot.low(), row);
      }
    }
  }

  /** The end of some leases: their tuples go, and their outputs set out. */
  record Complete(List<Remove> consumed, List<Output> outputs) implements Edit {
    @Override
    public void make(Context context, Engine engine) {
      consumed.forEach(tuple -> tuple.make(context, engine));
      outputs.forEach(output -> engine.emitWritten(output.parcel, output.partition));
    }
  }

  /** The end of some leases whose tuples return. It changes no tuple: see {@link Calls#admit}. */
  @Since(7)
  record Release(List<Leased> tuples, boolean wereDelivered) implements Edit {
    @Override
    public void make(Context context, Engine engine) {}
  }

  @Since(7)
  record Leased(Spot spot, long row) {}

  /** A bag's tuple, and the partition of its key. */
  record Output(Parcel parcel, int partition) {}

  /** As {@link PutBack}, for a backup's tuples or an earlier release's, of which less is known. */
  record GiveBack(List<Parcel> parcels) implements Edit {
    @Override
    public void make(Context context, Engine engine) {
      for (Parcel it : parcels) {
        var tuple = new Away(new Position(it.key(), it.row()), it.bytes());
        new PutBack(it.type(), List.of(tuple), true, OptionalLong.empty()).make(context, engine);
      }
    }
  }

  /** A chunk's tuples, which tasks of an earlier tier emitted. */
  record Arrive(List<Parcel> parcels) implements Edit {
    @Override
    public void make(Context context, Engine engine) {
      parcels.forEach(engine::add);
    }
  }

  /**
   * A taker's late return of tuples in doubt. They stay listed until now, so every version has each
   * in one place or the other.
   */
  @Since(7)
  record Reclaim(List<DoubtId> tuples) implements Edit {
    @Override
    public void make(Context context, Engine engine) {
      var list = new DoubtList(context.store);
      var _ =
          new LateReturns(context, engine)
              .make(tuples.stream().flatMap(id -> list.find(id).stream()).toList(), true);
    }
  }

  /**
   * Taken tuples that reached nobody.
   *
   * @param isLate whether their handover had run out. Their take is then final, and this is a new
   *     write that gives way to every change since.
   * @param lapsed that handover, if they are a table's rows
   */
  record PutBack(int type, List<Away> tuples, boolean isLate, OptionalLong lapsed) implements Edit {
    @Override
    public void make(Context context, Engine engine) {
      Layout.Kind kind = engine.schema().layout().types().get(type).kind();
      for (Away tuple : tuples) {
        Parcel parcel = parcel(tuple);
        boolean isVoid =
            isVoid(tuple, context.store)
                || (isLate && !kind.isBag() && isOccupied(parcel, context.store));
        context.trace(time -> new TraceEvent.Returned(time, parcel.tuple(), isLate, isVoid));
        if (isVoid) {
          continue;
        }
        if (kind.isBag() && Strays.isOne(parcel, engine)) {
          Strays.park(parcel, kind, context);
        } else if (isLate) {
          engine.returnLate(parcel);
        } else {
          engine.putBack(type, tuple);
        }
      }
    }

    public List<Parcel> parcels() {
      return tuples.stream().map(this::parcel).toList();
    }

    /** Without the rows that have been removed since the take. */
    public List<Parcel> parcelsDueIn(Store store) {
      return tuples.stream().filter(it -> !isVoid(it, store)).map(this::parcel).toList();
    }

    private boolean isVoid(Away tuple, Store store) {
      return lapsed.isPresent()
          && !Vacancies.isLeftBy(store, type, tuple.position(), lapsed.getAsLong());
    }

    private static boolean isOccupied(Parcel at, Store store) {
      return store.contains(Trees.tuples(at.type()), at.high(), at.low(), at.row());
    }

    private Parcel parcel(Away tuple) {
      Position at = tuple.position();
      return new Parcel(type, at.key().high(), at.key().low(), at.row(), tuple.bytes());
    }
  }

  /**
   * The rows of a table that had expired by some time. Its leader finds them, and makes the change
   * itself, a row in each step.
   */
  @Since(7)
  record Expire(int type, List<Position> rows, long epochMillis) implements Edit {
    @Override
    public void make(Context context, Engine engine) {}
  }
}
