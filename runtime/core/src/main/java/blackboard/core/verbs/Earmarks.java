package blackboard.core.verbs;

import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.store.Row;
import blackboard.program.TupleType;
import blackboard.wire.space.Away;
import blackboard.wire.space.Timings;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The tuples that went back while their slow reader is still being sent them. Other takes pass over
 * them, or slow readers would keep taking each other's and none would finish. No answer depends on
 * this, so it is not stored, and a new leader knows none.
 */
final class Earmarks {
  private record Place(Spot spot, long row) {}

  private record Held(List<Place> places, long heardMillis) {}

  private final Context context;
  private final Consumer<Spot> onFreed;
  private final Map<Place, Long> holders = new HashMap<>();

  /** By handover, with the longest silent first. */
  private final LinkedHashMap<Long, Held> held = new LinkedHashMap<>();

  Earmarks(Context context, Consumer<Spot> onFreed) {
    this.context = context;
    this.onFreed = onFreed;
  }

  void add(long handover, TupleType type, List<Away> tuples) {
    List<Place> places =
        tuples.stream()
            .map(Away::position)
            .map(at -> place(type, at.key().high(), at.key().low(), at.row()))
            .toList();
    end(handover);
    places.forEach(place -> holders.put(place, handover));
    held.put(handover, new Held(places, context.clockMillis));
  }

  void prolong(long handover) {
    Held it = held.remove(handover);
    if (it != null) {
      held.put(handover, new Held(it.places, context.clockMillis));
    }
  }

  void end(long handover) {
    Held it = held.remove(handover);
    if (it != null) {
      it.places.forEach(place -> holders.remove(place, handover));
      it.places.stream().map(Place::spot).distinct().forEach(onFreed);
    }
  }

  /** Has a search for takeable tuples pass over those that are earmarked. */
  void hideFrom(Search search) {
    while (!held.isEmpty()
        && held.firstEntry().getValue().heardMillis + Timings.HANDOVER_MILLIS
            < context.clockMillis) {
      end(held.firstEntry().getKey());
    }
    if (!held.isEmpty()) {
      search.passOver(
          (Row row) -> holders.containsKey(place(search.type, row.high(), row.low(), row.row())));
    }
  }

  /** Where order counts, the younger tuples at a key stay behind an earmarked one. */
  private static Place place(TupleType type, long high, long low, long row) {
    return new Place(new Spot(type.id(), high, low), type.keepsOrder() ? 0 : row);
  }
}
