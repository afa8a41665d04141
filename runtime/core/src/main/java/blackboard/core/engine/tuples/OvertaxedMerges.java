package blackboard.core.engine.tuples;

import blackboard.core.store.Store;
import blackboard.program.Schema;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * The arrivals that were parked between two states since their merge ran out of memory, stack or
 * time. That depends on the node, so a replica that repeats the merges must go by its leader's.
 */
public final class OvertaxedMerges {
  private record Arrival(Spot spot, ByteBuffer bytes) {}

  private final Map<Arrival, Queue<Failure>> failures = new HashMap<>();
  private int count;

  public OvertaxedMerges(Store before, Store after) {
    var spots = new HashSet<Spot>();
    for (int type = Trees.typeOf(after.treeCount()); type >= 0; type--) {
      int id = type;
      if (!after.isEmpty(Trees.parked(id))) {
        after.differingKeys(
            Trees.parked(id), before, (high, low) -> spots.add(new Spot(id, high, low)));
      }
    }
    spots.forEach(spot -> note(spot, before, after));
  }

  private void note(Spot spot, Store before, Store after) {
    after.scanAt(
        Trees.parked(spot.type()),
        spot.high(),
        spot.low(),
        new ParkedArrivals(before, spot).nextRow(),
        row -> {
          if (!ParkedArrivals.mayBeAt(row.row())) {
            return false;
          }
          Failure why = Tuples.FAILURES.decode(row.bytes());
          byte[] tuple = after.get(Trees.tuples(spot.type()), row.high(), row.low(), row.row());
          if (tuple != null && why.isOvertaxed() && Tuples.isFailedMerge(row.bytes())) {
            var arrival = new Arrival(spot, ByteBuffer.wrap(tuple));
            failures.computeIfAbsent(arrival, _ -> new ArrayDeque<>(1)).add(why);
            count++;
          }
          return true;
        });
  }

  /** One pass over the late tuples of a snapshot. */
  public final class Repetition {
    private final Map<Arrival, Queue<Failure>> unmet = new HashMap<>();
    private final Store start;
    private final Store store;
    private int parkedCount;

    private Repetition(Store start, Store store) {
      this.start = start;
      this.store = store;
      failures.forEach((arrival, whys) -> unmet.put(arrival, new ArrayDeque<>(whys)));
    }

    /** As {@link Tuples#add}, but one that the leader parked is parked untried. */
    public void add(Schema schema, Parcel parcel, LongSupplier numbers) {
      int tree = Trees.tuples(parcel.type());
      Queue<Failure> whys =
          count == 0
              ? null
              : unmet.get(new Arrival(parcel.spot(), ByteBuffer.wrap(parcel.bytes())));
      if (whys == null
          || whys.isEmpty()
          || !store.contains(tree, parcel.high(), parcel.low(), parcel.row())) {
        var _ = Tuples.add(store, schema, parcel, numbers);
        return;
      }
      Parcel aside = Tuples.parkAside(store, parcel, whys.remove(), numbers);
      store.put(tree, aside.high(), aside.low(), aside.row(), aside.bytes());
      parkedCount++;
    }

    /** Whether a merge has overtaxed this node, and not the leader. */
    public boolean hasDeparted() {
      return new OvertaxedMerges(start, store).count > parkedCount;
    }
  }

  /** For adding to a fork of a state. */
  public Repetition repeat(Store start, Store fork) {
    return new Repetition(start, fork);
  }
}
