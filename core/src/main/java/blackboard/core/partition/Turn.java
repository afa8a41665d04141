package blackboard.core.partition;

import blackboard.core.engine.Engine;
import blackboard.core.engine.Spot;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A client's right to touch keys. A reserved key may already have been changed by a task that
 * committed elsewhere, so a call that meets one gives up, queues for it, and is tried again.
 *
 * @param held the keys that the call has queued for and now holds
 */
record Turn(Engine engine, Set<Spot> held) {
  /** Ends a call, before it has changed anything, that must first queue for these keys. */
  static final class MustQueue extends RuntimeException {
    final transient Set<Spot> spots;

    MustQueue(Set<Spot> spots) {
      super(null, null, false, false);
      this.spots = spots;
    }
  }

  /** In runs, clients change tuples only as a run is admitted, when any reservation is void. */
  boolean mayMeetReservations() {
    return engine.anyReserved() && !engine.schema().inRuns();
  }

  void need(Set<Spot> spots) {
    if (spots.stream().anyMatch(this::isBlocked)) {
      throw new MustQueue(spots);
    }
  }

  /** The first matches at keys that are free. If there are matches only at others, it queues. */
  List<Row> matches(Search search, Store store, int most) {
    int type = search.type.id();
    search.key.ifPresent(key -> need(Set.of(new Spot(type, key.high(), key.low()))));
    var blocked = new ArrayList<Spot>();
    List<Row> rows =
        search.first(
            store,
            most,
            row -> {
              var spot = new Spot(type, row.high(), row.low());
              return !(isBlocked(spot) && blocked.add(spot));
            });
    if (rows.isEmpty() && !blocked.isEmpty()) {
      throw new MustQueue(Set.of(blocked.getFirst()));
    }
    return rows;
  }

  private boolean isBlocked(Spot spot) {
    return mayMeetReservations() && engine.isReserved(spot) && !held.contains(spot);
  }
}
