package blackboard.core.partition;

import blackboard.core.engine.Context;
import blackboard.core.engine.Engine;
import blackboard.core.engine.Parcel;
import blackboard.core.engine.Spot;
import blackboard.core.engine.Trees;
import blackboard.core.engine.Tuples;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.TraceEvent;
import blackboard.wire.space.Tuple;
import java.util.List;

/** A client's checked change of tuples: made at once, or kept in the inbox until its run. */
sealed interface Edit {
  Codec<Edit> CODEC = Codec.of(Edit.class);

  /** Stands for the id of the request that an inbox row came from, which is not kept. */
  RequestId NO_ID = new RequestId(new Key(0, 0), 0, 0, 0);

  void make(Context context, Engine engine);

  /** The request that would make this change, for a backup. */
  Request asRequest();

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

    @Override
    public Request asRequest() {
      return new Request.Write(NO_ID, parcels.stream().map(Parcel::tuple).toList());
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

    @Override
    public Request asRequest() {
      var position = new Position(new Key(spot.high(), spot.low()), row);
      return new Request.Remove(NO_ID, spot.type(), position);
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

    /** A backup holds no leases, and has the tuples in their bags. */
    @Override
    public Request asRequest() {
      return new Request.Write(NO_ID, List.of());
    }
  }

  /** A bag's tuple, and the partition of its key. */
  record Output(Parcel parcel, int partition) {}

  /** Taken tuples that reached nobody. A row that was written meanwhile is newer, and stays. */
  record GiveBack(List<Parcel> parcels) implements Edit {
    @Override
    public void make(Context context, Engine engine) {
      for (Parcel it : parcels) {
        if (engine.schema().layout().types().get(it.type()).kind().isBag()
            || !context.store.contains(Trees.tuples(it.type()), it.high(), it.low(), it.row())) {
          new Add(List.of(it)).make(context, engine);
        }
      }
    }

    @Override
    public Request asRequest() {
      return new Add(parcels).asRequest();
    }
  }
}
