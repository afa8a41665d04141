package blackboard.core.engine.matching;

import blackboard.core.engine.tuples.Arrival;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.store.Store;
import blackboard.wire.FormatChange;
import java.util.ArrayList;
import java.util.List;

/**
 * Numbers the tuples that start to wait in merged bags, for the day when a bag loses its merge.
 * Most are consumed at once, so a number is stored only if its tuple outlasts the batch.
 */
final class NewArrivals {
  private record Place(int type, long high, long low, long row, long number) {}

  private final Context context;
  private final List<Place> places = new ArrayList<>();

  NewArrivals(Context context) {
    this.context = context;
  }

  void add(Parcel it) {
    if (context.level().has(FormatChange.ARRIVAL_NUMBERS)) {
      places.add(new Place(it.type(), it.high(), it.low(), it.row(), context.newNumber()));
    }
  }

  /** Of several that have had one place, only the last can still be there. */
  void store() {
    Store store = context.store;
    for (Place at : places.reversed()) {
      if (store.contains(Trees.tuples(at.type), at.high, at.low, at.row)) {
        Arrival noted = Arrival.of(store, at.type, at.high, at.low, at.row);
        if (noted == null || noted.number() == Arrival.NO_NUMBER) {
          new Arrival(noted == null ? context.nowMillis() : noted.millis(), at.number)
              .save(store, at.type, at.high, at.low, at.row);
        }
      }
    }
    places.clear();
  }
}
