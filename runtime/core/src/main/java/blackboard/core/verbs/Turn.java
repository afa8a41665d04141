package blackboard.core.verbs;

import blackboard.core.engine.Engine;
import blackboard.core.engine.Spot;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.wire.space.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A client's right to touch keys. A reserved key may already have been changed by a task that
 * committed elsewhere, so a call that meets one gives up, queues for it, and is tried again.
 *
 * @param held the keys that the call has queued for and now holds
 * @param stretch how far the call may search
 * @param hasFollowed whether the call has waited for the triggers that came before it
 */
record Turn(Engine engine, Set<Spot> held, Search.Stretch stretch, boolean hasFollowed) {
  /** Ends a call, before it has changed anything, whose search must go on in a later batch. */
  static final class MustGoOn extends RuntimeException {
    final transient Search search;
    final transient Position after;

    MustGoOn(Search search, Position after) {
      super(null, null, false, false);
      this.search = search;
      this.after = after;
    }
  }

  /** Ends a call, before it has changed anything, that must first queue for these keys. */
  static final class MustQueue extends RuntimeException {
    final transient Set<Spot> spots;

    MustQueue(Set<Spot> spots) {
      super(null, null, false, false);
      this.spots = spots;
    }
  }

  /** Ends a write, before it has changed anything, that must let older triggers go first. */
  static final class MustFollow extends RuntimeException {
    final transient List<Spot> spots;

    MustFollow(List<Spot> spots) {
      super(null, null, false, false);
      this.spots = spots;
    }
  }

  void follow(Stream<Spot> written) {
    List<Spot> contested = hasFollowed ? List.of() : engine.contested(written);
    if (!contested.isEmpty()) {
      throw new MustFollow(contested);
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
    if (search.namesItsTuples()) {
      need(search.namedSpots());
    }
    var blocked = new ArrayList<Spot>();
    // A table's key is read as one state, and the reader takes the answer to be complete.
    boolean whole = search.key.isPresent() && !search.type.isBag();
    Search.Finds finds =
        search.first(
            store,
            whole || search.namesItsTuples() ? Search.Stretch.WHOLE : stretch,
            most,
            row -> {
              var spot = new Spot(type, row.high(), row.low());
              return !(isBlocked(spot) && blocked.add(spot));
            });
    if (finds.rows().isEmpty() && !blocked.isEmpty()) {
      throw new MustQueue(Set.of(blocked.getFirst()));
    }
    if (finds.rows().isEmpty() && finds.next().isPresent()) {
      throw new MustGoOn(search, finds.next().get());
    }
    return finds.rows();
  }

  private boolean isBlocked(Spot spot) {
    return mayMeetReservations() && engine.isReserved(spot) && !held.contains(spot);
  }
}
