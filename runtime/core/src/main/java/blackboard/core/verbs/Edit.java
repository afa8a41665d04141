package blackboard.core.verbs;

import blackboard.core.engine.Context;
import blackboard.core.engine.Engine;
import blackboard.core.engine.Failure;
import blackboard.core.engine.Parcel;
import blackboard.core.engine.Spot;
import blackboard.core.engine.Trees;
import blackboard.core.engine.Tuples;
import blackboard.program.Layout;
import blackboard.program.TupleType;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.TraceEvent;
import blackboard.wire.space.Tuple;
import java.util.List;

/** A client's checked change of tuples: made at once, or kept in the inbox until its run. */
public sealed interface Edit {
  Codec<Edit> CODEC = Codec.of(Edit.class);

  void make(Context context, Engine engine);

  record Add(List<Parcel> parcels) implements Edit {
    @Override
    public void make(Context context, Engine engine) {
      for (Parcel written : parcels) {
        Parcel parcel = Tuples.completed(context.store, engine.schema(), written);
        if (context.traced) {
          context.trace(time -> new TraceEvent.Wrote(time, parcel.tuple()));
        }
        engine.add(parcel);
      }
    }
  }

  record Remove(Spot spot, long row) implements Edit {
    @Override
    public void make(Context context, Engine engine) {
      byte[] bytes = context.store.get(Trees.tuples(spot.type()), spot.high(), spot.low(), row);
      if (bytes != null) {
        context.trace(time -> new TraceEvent.Removed(time, new Tuple(spot.type(), bytes)));
        engine.remove(spot, row);
      }
    }
  }

  /** The end of some leases: their tuples go, and their outputs set out. */
  record Complete(List<Remove> consumed, List<Output> outputs) implements Edit {
    @Override
    public void make(Context context, Engine engine) {
      consumed.forEach(tuple -> tuple.make(context, engine));
      for (Output output : outputs) {
        context.trace(time -> new TraceEvent.Wrote(time, output.parcel.tuple()));
        engine.emit(output.parcel, output.partition);
      }
    }
  }

  /** A bag's tuple, and the partition of its key. */
  record Output(Parcel parcel, int partition) {}

  /**
   * Taken tuples that reached nobody. What was written in their place meanwhile is newer: a row
   * stays, and a merged bag's tuple is folded in after them.
   */
  record GiveBack(List<Parcel> parcels) implements Edit {
    @Override
    public void make(Context context, Engine engine) {
      for (Parcel it : parcels) {
        Layout.Kind kind = engine.schema().layout().types().get(it.type()).kind();
        byte[] newer =
            kind == Layout.Kind.BAG
                ? null
                : context.store.get(Trees.tuples(it.type()), it.high(), it.low(), it.row());
        if (kind.isBag() && isUnwanted(it, engine)) {
          park(it, kind, context);
          engine.setAside(it.spot());
        } else if (newer == null) {
          addAgain(it, context, engine);
        } else if (kind.isBag()) {
          new Remove(it.spot(), it.row()).make(context, engine);
          addAgain(it, context, engine);
          addAgain(new Parcel(it.type(), it.high(), it.low(), it.row(), newer), context, engine);
        }
      }
    }

    /** Whether a program that was deployed since the take refuses a tuple, or keys it otherwise. */
    private static boolean isUnwanted(Parcel parcel, Engine engine) {
      TupleType type = engine.schema().type(parcel.type());
      return type != null
          && type.placeOf(parcel.bytes()).filter(at -> at.key().equals(parcel.key())).isEmpty();
    }

    private static void park(Parcel parcel, Layout.Kind kind, Context context) {
      context.trace(time -> new TraceEvent.Wrote(time, parcel.tuple()));
      var why = new Failure("a cancelled take", "the program has changed and does not accept it");
      long row;
      if (kind == Layout.Kind.BAG) {
        row = context.newNumber();
        context.store.put(
            Trees.parked(parcel.type()),
            parcel.high(),
            parcel.low(),
            row,
            Tuples.FAILURES.encode(why));
      } else {
        row = Tuples.parkAside(context.store, parcel, why, context::newNumber).row();
      }
      context.store.put(
          Trees.tuples(parcel.type()), parcel.high(), parcel.low(), row, parcel.bytes());
    }

    private static void addAgain(Parcel parcel, Context context, Engine engine) {
      context.trace(time -> new TraceEvent.Wrote(time, parcel.tuple()));
      engine.addAgain(parcel);
    }
  }

  /** A chunk's tuples, which tasks of an earlier tier emitted. */
  record Arrive(List<Parcel> parcels) implements Edit {
    @Override
    public void make(Context context, Engine engine) {
      parcels.forEach(engine::add);
    }
  }
}
