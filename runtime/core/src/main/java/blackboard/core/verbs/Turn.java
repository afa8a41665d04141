package blackboard.core.verbs;

import blackboard.core.engine.Engine;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.wire.space.Position;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A client's right to touch keys. A reserved key may already have been changed by a task that
 * committed elsewhere, so a call that meets one gives up, queues for it, and is tried again.
 *
 * @param held the keys that the call has queued for and now holds
 * @param stretch how far the call may search
 * @param hasFollowed whether the call has waited for the triggers that came before it
 * @param admitsRun whether the tuples are just as a run left them
 */
record Turn(
    Engine engine, Set<Spot> held, Search.Stretch stretch, boolean hasFollowed, boolean admitsRun) {

  /** The wait of a write that must let older triggers go first, if it must. */
  Optional<Outcome> follow(Stream<Spot> written) {
    List<Spot> contested = hasFollowed ? List.of() : engine.contested(written);
    return contested.isEmpty()
        ? Optional.empty()
        : Optional.of(new Outcome.AwaitsTriggers(contested));
  }

  /** In runs, clients change tuples only as a run is admitted, when any reservation is void. */
  boolean mayMeetReservations() {
    return engine.anyReserved() && !engine.schema().inRuns();
  }

  /** The wait of a call that touches these keys, if any of them is reserved. */
  Optional<Outcome> need(Set<Spot> spots) {
    return spots.stream().anyMatch(this::isBlocked)
        ? Optional.of(awaiting(spots))
        : Optional.empty();
  }

  /** The same for the keys of some leases. */
  Optional<Outcome> needKeysOf(Collection<Leases.Held> leases) {
    return mayMeetReservations()
        ? need(
            leases.stream()
                .map(Leases.Held::spot)
                .collect(Collectors.toCollection(LinkedHashSet::new)))
        : Optional.empty();
  }

  /** The matches at free keys that one look finds after a position. */
  List<Row> matchesAfter(Position after, Search search, Store store, int most) {
    var rest = new Search.Stretch(Optional.of(after), stretch.mostMissedBytes());
    return search
        .first(
            store, rest, most, row -> !isBlocked(new Spot(search.type.id(), row.high(), row.low())))
        .rows();
  }

  /**
   * Goes on with the first matches at keys that are free. If there are matches only at others, or
   * the first in the search's order is, the call queues instead.
   */
  Outcome withMatches(Search search, Store store, int most, Function<List<Row>, Outcome> then) {
    int type = search.type.id();
    Optional<Outcome> wait =
        search
            .key
            .flatMap(key -> need(Set.of(new Spot(type, key.high(), key.low()))))
            .or(() -> search.namesItsTuples() ? need(search.namedSpots()) : Optional.empty());
    if (wait.isPresent()) {
      return wait.get();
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
      return awaiting(Set.of(blocked.getFirst()));
    }
    if (finds.rows().isEmpty() && finds.next().isPresent()) {
      return new Outcome.SearchesOn(search, finds.next().get());
    }
    return then.apply(finds.rows());
  }

  /** In runs only a handover holds a key, and takes are served only before a run begins. */
  private Outcome awaiting(Set<Spot> spots) {
    return engine.schema().inRuns() ? new Outcome.AwaitsRun() : new Outcome.AwaitsKeys(spots);
  }

  private boolean isBlocked(Spot spot) {
    if (engine.schema().inRuns()) {
      return engine.handovers().holdsBeforeRun(spot);
    }
    return engine.anyReserved() && engine.isReserved(spot) && !held.contains(spot);
  }
}
