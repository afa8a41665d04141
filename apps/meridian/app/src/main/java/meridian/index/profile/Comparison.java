package meridian.index.profile;

import blackboard.client.MirrorView;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.graph.TrafficRow;
import meridian.index.RoadIndex;
import meridian.index.Tables;
import meridian.index.traffic.EdgeCopies;
import meridian.index.traffic.EdgeCopies.Row;
import meridian.index.traffic.Segment;
import meridian.index.traffic.TrafficRows;
import meridian.rules.Catalog;
import meridian.rules.Change;
import meridian.rules.EdgeState;
import meridian.rules.FeedCopy;
import meridian.rules.FeedCopy.Basis;
import meridian.rules.FeedCopy.Copied;
import meridian.rules.Incident;
import meridian.rules.Names;
import meridian.rules.RoadPlace;
import meridian.rules.Shape;
import meridian.rules.SideRoad;
import meridian.rules.Stamp;
import meridian.rules.Unreported;
import org.jspecify.annotations.Nullable;

/**
 * Compares one run of a profile with one of the car's space, and sends the difference.
 *
 * <p>A profile holds only the outcome for each road, as a speed that never ends. So it has no
 * timers of its own, and only its own incidents make closures there.
 */
final class Comparison {
  private static final int ROWS_IN_A_PART = 20_000;

  /** Other copiers leave a large copy alone for as long as its parts keep coming. */
  private static final Duration MOST_BETWEEN_PARTS = Duration.ofSeconds(1);

  /** The states of one of the car's cells, by the slots of this shape. */
  record CellStates(WeakReference<Shape> shape, int[] bySlot) {}

  /** What a copier knows that the profile has, as of its own last copy. */
  record Memory(
      LongObjectHashMap<@Nullable CellStates> cells,
      LongObjectHashMap<@Nullable PlacedRoad> sideRoads) {
    Memory() {
      this(new LongObjectHashMap<>(), new LongObjectHashMap<>());
    }
  }

  /** A weight for a road of so many metres, {@code CLOSED} or {@code RESET}. */
  private record Wanted(int state, double metres, RoadPlace place) {
    static final Wanted NOTHING = new Wanted(TrafficRow.RESET, 0, RoadPlace.UNKNOWN);
  }

  private final MirrorView carsView;
  private final RoadIndex ownIndex;
  private final MapRoads car;
  private final MapRoads own;
  private final TrafficRows caps;
  private final Copied before;
  private final Basis basis;
  private final Consumer<FeedCopy> sender;
  private final Set<Ends> blocked = new HashSet<>();
  private final List<Row> speeds = new ArrayList<>();
  private final List<Row> resets = new ArrayList<>();
  private long token;
  private long sentNanos = System.nanoTime();

  Comparison(
      MirrorView car, MirrorView own, Copied before, Basis basis, Consumer<FeedCopy> sender) {
    carsView = car;
    ownIndex = RoadIndex.of(own);
    this.car = MapRoads.served(car);
    this.own = MapRoads.served(own);
    caps = this.own.rows().cappedAt(basis.topSpeed());
    this.before = before;
    this.basis = basis;
    this.sender = sender;
    token = before.token();
  }

  /** Returns the last token that it has sent, and brings the memory up to date. */
  long run(Memory memory) {
    boolean isAfresh = !before.isWhole() || !basis.equals(before.basis());
    findBlocked();
    car.forEachCell(cell -> {
      if (isAfresh || !car.tables().isUnchangedSince(before.through(), cell)) {
        Shape shape = car.tables().shape(cell);
        int[] now = EdgeState.bySlot(shape, car.tables().weights(cell));
        CellStates known = memory.cells.put(cell, new CellStates(new WeakReference<>(shape), now));
        // An added edge makes a new shape, with other slots.
        int[] earlier = known != null && known.shape.refersTo(shape) ? known.bySlot : null;
        compareCell(shape, now, earlier, isAfresh);
        sendIfDue();
      }
    });
    for (PlacedRoad side : PlacedRoad.allIn(carsView)) {
      if (!side.equals(memory.sideRoads.put(side.road().id(), side))) {
        compare(side.road().from(), side.road().to());
      }
    }
    blocked.forEach(road -> compare(road.from(), road.to()));
    if (isAfresh) {
      own.forEachCell(this::compareTouched);
    } else {
      Ends.in(before.blocked())
          .filter(road -> !blocked.contains(road))
          .forEach(road -> compare(road.from(), road.to()));
    }
    send(true);
    return token;
  }

  private void findBlocked() {
    for (Incident incident : carsView.at(Incident.class, Catalog.KEY)) {
      var places = new IncidentPlaces(carsView, incident);
      Ends.in(incident.ends())
          .filter(road -> !car.has(road.from(), road.to()))
          .filter(road ->
              own.placeOf(road.from(), road.to())
                  .filter(it -> it.isSame(places.of(road)))
                  .isPresent())
          .forEach(blocked::add);
      IncidentPlaces.formerEdges(carsView, incident).stream()
          .filter(it -> own.has(it.from(), it.to(), it.place(), false))
          .forEach(it -> blocked.add(new Ends(it.from(), it.to())));
    }
    for (Unreported unsettled : carsView.at(Unreported.class, Catalog.KEY)) {
      Catalog old = carsView.get(Catalog.class, Catalog.spareKey(unsettled.map()));
      if (old != null) findBlockedIn(MapRoads.of(carsView, old));
    }
  }

  /** Until a switch is settled, an incident that came just before it has no former edges. */
  private void findBlockedIn(MapRoads old) {
    for (Incident incident : carsView.at(Incident.class, Catalog.KEY)) {
      if (incident.wasSentTo(car.catalog())) continue;
      Ends.in(incident.ends())
          .filter(road ->
              own.placeOf(road.from(), road.to())
                  .filter(place -> old.has(road.from(), road.to(), place, false))
                  .isPresent())
          .forEach(blocked::add);
    }
  }

  private void compareCell(Shape shape, int[] now, int @Nullable [] earlier, boolean isAfresh) {
    Tables tables = car.tables();
    if (Arrays.equals(earlier, now)) {
      return;
    }
    shape.forEachEdge((slot, tail, head) -> {
      boolean mayDiffer =
          isAfresh ? now[slot] != TrafficRow.RESET : earlier == null || earlier[slot] != now[slot];
      if (mayDiffer && shape.edges().loaded()[slot] >= 0 && isRoad(tables, tail, head)) {
        compare(tables.id(tail), tables.id(head), cars(now[slot], Segment.single(tail, head)));
      }
    });
  }

  private void compareTouched(long cell) {
    Tables tables = own.tables();
    for (EdgeState edge : EdgeState.touched(tables.shape(cell), tables.weights(cell))) {
      if (edge.loaded() >= 0 && isRoad(tables, edge.from(), edge.to())) {
        long from = tables.id(edge.from());
        long to = tables.id(edge.to());
        // All others have been compared by now.
        Wanted cars = cars(from, to);
        Segment segment = Segment.single(edge.from(), edge.to());
        if (wanted(from, to, segment, cars).state == TrafficRow.RESET) compare(from, to, cars);
      }
    }
    sendIfDue();
  }

  private static boolean isRoad(Tables tables, long tail, long head) {
    return !Names.isSource(tail) && !Names.isSource(head) && tables.standsForSegment(tail, head);
  }

  /** Null if the car's map has no road with these ids. */
  private @Nullable Wanted cars(long from, long to) {
    Segment segment = car.find(from, to);
    if (segment == null) {
      return null;
    }
    EdgeState edge = car.edge(segment);
    return cars(edge.closed() ? TrafficRow.CLOSED : MapRoads.liveState(edge), segment);
  }

  private Wanted cars(int state, Segment segment) {
    TrafficRows rows = car.rows();
    return new Wanted(state, state < 0 ? 0 : rows.metres(segment), rows.place(segment));
  }

  /** For a segment of the profile's. The car's map may give its ids to another road. */
  private Wanted wanted(long from, long to, Segment segment, @Nullable Wanted cars) {
    RoadPlace place = caps.place(segment);
    if (!blocked.isEmpty() && blocked.contains(new Ends(from, to))) {
      return new Wanted(TrafficRow.CLOSED, 0, place);
    }
    if (cars != null && cars.place.isSame(place)) {
      return cars;
    }
    return Optional.ofNullable(carsView.get(SideRoad.class, SideRoad.KEY, SideRoad.idOf(from, to)))
        .filter(road -> PlacedRoad.placeIn(carsView, road).place().isSame(place))
        .map(road -> new Wanted(road.state(), road.metres(), place))
        .orElse(Wanted.NOTHING);
  }

  private void compare(long from, long to) {
    compare(from, to, cars(from, to));
    sendIfDue();
  }

  private void compare(long from, long to, @Nullable Wanted cars) {
    Segment segment = own.find(from, to);
    if (segment == null) {
      return;
    }
    Wanted wanted = wanted(from, to, segment, cars);
    int state = caps.fitted(wanted.state, wanted.metres, segment);
    if (state != MapRoads.liveState(own.edge(segment))) {
      (state == TrafficRow.RESET ? resets : speeds).add(new Row(from, to, state, Stamp.NONE));
    }
  }

  private void sendIfDue() {
    if (speeds.size() + resets.size() >= ROWS_IN_A_PART
        || System.nanoTime() - sentNanos > MOST_BETWEEN_PARTS.toNanos()) {
      send(false);
    }
  }

  private void send(boolean isLast) {
    List<Change> changes =
        Stream.concat(
                EdgeCopies.changes(speeds, true, ownIndex).stream(),
                EdgeCopies.changes(resets, false, ownIndex).stream())
            .map(it -> ((Change) it).packed())
            .toList();
    long run = carsView.version();
    boolean goesOn =
        basis.home().equals(before.basis().home()) && basis.map() == before.basis().map();
    long earlier = goesOn ? before.through() : -1;
    long[] ends = blocked.stream().flatMapToLong(it -> LongStream.of(it.from(), it.to())).toArray();
    long next = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    sender.accept(
        new FeedCopy(token, new Copied(next, basis, isLast ? run : earlier, run, ends), changes));
    token = next;
    speeds.clear();
    resets.clear();
    sentNanos = System.nanoTime();
  }
}
