package meridian.index.profile;

import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.StreamSupport;
import meridian.graph.TrafficRow;
import meridian.index.MissingRowException;
import meridian.index.RoadIndex;
import meridian.index.release.IncidentCarrier;
import meridian.index.release.LeftTraffic;
import meridian.index.traffic.EdgeCopies;
import meridian.index.traffic.EdgeCopies.Row;
import meridian.index.traffic.Segment;
import meridian.rules.Annotations;
import meridian.rules.Catalog;
import meridian.rules.Change;
import meridian.rules.Incident;
import meridian.rules.IncidentReport;
import meridian.rules.LastPlaces;
import meridian.rules.Names;
import meridian.rules.PlacedMove;
import meridian.rules.ProfileRow;
import meridian.rules.RoadPlace;
import meridian.rules.Shape;
import meridian.rules.SideMove;
import meridian.rules.SideMove.SideState;
import meridian.rules.SideReview.Round;
import meridian.rules.SideRoad;
import meridian.rules.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * Moves traffic between the cells and the {@link SideRoad}s after a release of the car's map. A
 * switch freezes both the old cells and the side roads, and writers wait for the step that concerns
 * them. So every mover reads the same, and any may begin, stop or pause.
 */
public final class SideMover {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final long CACHE_BYTES = 64 << 20;

  private static final int CELLS_AT_ONCE = 500;

  private final Space car;
  private final Mirror cars;
  private final Supplier<List<Space>> profiles;
  private final Consumer<Record> sender;

  private SideMover(
      Space car, Mirror cars, Supplier<List<Space>> profiles, Consumer<Record> sender) {
    this.car = car;
    this.cars = cars;
    this.profiles = profiles;
    this.sender = sender;
  }

  /** Whether the served map's cells have the traffic of the roads that it has gained. */
  public static boolean hasGiven(MirrorView car) {
    SideState state = stateIn(car);
    return state == null || state.given() == RoadIndex.of(car).catalog().map();
  }

  /** Whether the side roads also have that of the roads which it has lost. */
  public static boolean hasTaken(MirrorView car) {
    SideState state = stateIn(car);
    return state == null || state.taken() == RoadIndex.of(car).catalog().map();
  }

  /**
   * Returns true when nothing is left to move, or false if a step has had no effect, as behind a
   * parked task.
   *
   * @param profiles the spaces of those that share the car's traffic
   */
  public static boolean settle(Space car, Supplier<List<Space>> profiles, Consumer<Record> sender) {
    try (Mirror cars = car.mirror(CACHE_BYTES, LeftTraffic.TABLES)) {
      var mover = new SideMover(car, cars, profiles, sender);
      List<?> before = List.of();
      while (true) {
        MirrorView view = cars.fresh(PATIENCE).join();
        SideState state = stateIn(view);
        if (state != null && hasTaken(view)) {
          return true;
        }
        List<?> now = Arrays.asList(state, RoadIndex.of(view).catalog().map());
        if (now.equals(before)) {
          return false;
        }
        before = now;
        mover.step(view, state);
      }
    }
  }

  private void step(MirrorView view, @Nullable SideState state) {
    var ended = new CompletableFuture<Boolean>();
    var _ = view.keep(ended);
    try {
      if (state == null) {
        sender.accept(SideMove.BEGINNING);
      } else if (hasGiven(view)) {
        take(view, state.taken(), PlacedRoad.areKeptIn(car));
      } else {
        give(view, state.given(), PlacedRoad.areKeptIn(car));
      }
    } finally {
      ended.complete(true);
    }
  }

  /** Null in a space that has never shared its traffic. One without profiles reads no other key. */
  public static @Nullable SideState stateIn(MirrorView car) {
    return car.at(ProfileRow.class, Catalog.KEY).isEmpty()
        ? null
        : car.get(SideState.class, SideRoad.KEY);
  }

  private void give(MirrorView view, long oldMap, boolean keepsPlaces) {
    MapRoads served = MapRoads.served(view);
    List<PlacedRoad> all = PlacedRoad.allIn(view);
    // All roads are compared after a release, so those that were reset need no longer be listed.
    List<PlacedRoad> leaving =
        all.stream().filter(it -> it.road().isUntouched() || has(served, it, false)).toList();
    // The profiles' maps are released after the car's, so they still say where such a road is.
    var maps =
        ProfileMaps.of(
            profiles,
            leaving.stream()
                .filter(it -> !it.road().isUntouched() && it.place().equals(RoadPlace.UNKNOWN))
                .map(PlacedRoad::ends)
                .toList());
    Predicate<PlacedRoad> isGained =
        it ->
            !it.road().isUntouched()
                && has(
                    served,
                    new PlacedRoad(it.road(), maps.find(it.ends(), it.place()).orElse(it.place())),
                    false);
    long map = served.catalog().map();
    if (keepsPlaces) {
      var nothing = new SideMove(map, true, List.of(), List.of(), false);
      lateBlocks(view, oldMap)
          .forEach(it -> sender.accept(new PlacedMove(nothing, List.of(), List.of(it))));
    }
    send(
        map,
        true,
        keepsPlaces,
        leaving,
        some -> changes(some.stream().filter(isGained).map(PlacedRoad::road).toList(), view));
  }

  private static boolean has(MapRoads map, PlacedRoad it, boolean ifLost) {
    return map.has(it.road().from(), it.road().to(), it.place(), ifLost);
  }

  /** Only an incident with {@link LastPlaces} can name a vertex that the old map lacked. */
  private List<IncidentReport.Restated> lateBlocks(MirrorView view, long oldMap) {
    Catalog old = view.get(Catalog.class, Catalog.spareKey(oldMap));
    Iterable<Incident> all = view.at(Incident.class, Catalog.KEY);
    List<Incident> listed = StreamSupport.stream(all.spliterator(), false).toList();
    view.prefetch(LastPlaces.class, listed.stream().mapToLong(Incident::id).toArray());
    return old == null
        ? List.of()
        : IncidentCarrier.lateBlocks(
            listed.stream().filter(it -> view.get(LastPlaces.class, it.id()) != null),
            cars,
            old,
            RoadIndex.of(view).catalog());
  }

  private static List<Change> changes(List<SideRoad> roads, MirrorView view) {
    MapRoads served = MapRoads.served(view);
    var copies = new EdgeCopies(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (SideRoad road : roads) {
      Segment segment = Objects.requireNonNull(served.find(road.from(), road.to()));
      int weight =
          road.live() >= 0
              ? served.rows().fitted(road.live(), road.metres(), segment)
              : TrafficRow.RESET;
      copies.weights().add(new Row(road.from(), road.to(), weight, road.stamp()));
      if (road.live() == TrafficRow.CLOSED) {
        copies.stops().add(new Row(road.from(), road.to(), TrafficRow.CLOSED, road.stamp()));
      }
      if (road.closed()) {
        copies.closures().add(new Row(road.from(), road.to(), TrafficRow.CLOSED, Stamp.NONE));
      }
    }
    return copies.changesFor(RoadIndex.of(view)).stream().map(Change.class::cast).toList();
  }

  /** What no profile has is only a leftover, unless a map that has it may yet come. */
  private void take(MirrorView view, long oldMap, boolean keepsPlaces) {
    MapRoads served = MapRoads.served(view);
    // Without its place, a side road would pass for the one that now has its ids.
    List<PlacedRoad> lost =
        lost(
            view,
            oldMap,
            it ->
                !has(
                    served, keepsPlaces ? it : new PlacedRoad(it.road(), RoadPlace.UNKNOWN), true));
    if (!keepsPlaces || car.read(Match.of(Round.class).at(SideRoad.KEY)).isEmpty()) {
      var maps = ProfileMaps.of(profiles, lost.stream().map(PlacedRoad::ends).toList());
      if (!maps.lacksAnyListedIn(view)) {
        lost = lost.stream().filter(it -> maps.find(it.ends(), it.place()).isPresent()).toList();
      }
    }
    send(served.catalog().map(), false, keepsPlaces, lost, _ -> List.of());
  }

  private static List<PlacedRoad> lost(MirrorView view, long oldMap, Predicate<PlacedRoad> isLost) {
    if (view.get(Catalog.class, Catalog.spareKey(oldMap)) == null) {
      return List.of();
    }
    MapRoads old = MapRoads.of(view, oldMap);
    List<PlacedRoad> lost = new ArrayList<>();
    List<Long> level = List.of(old.catalog().root());
    while (!level.isEmpty()) {
      List<Long> below = new ArrayList<>();
      for (List<Long> some : level.stream().gather(Gatherers.windowFixed(CELLS_AT_ONCE)).toList()) {
        long[] cells = some.stream().mapToLong(it -> it).toArray();
        old.tables().prefetchCells(cells);
        old.tables().prefetch(Annotations.class, Arrays.stream(cells).map(Names::key).toArray());
        for (long cell : cells) {
          try {
            Shape shape = old.tables().shape(cell);
            Arrays.stream(shape.children().cells()).forEach(below::add);
            roads(EdgeCopies.of(old.tables(), new long[] {cell}), old).stream()
                .filter(isLost)
                .forEach(lost::add);
          } catch (MissingRowException _) {
            // A loss of data has taken the cell, and its traffic with it.
          }
        }
      }
      level = below;
    }
    return lost;
  }

  /** An edge that traffic has added was the car's alone. */
  private static List<PlacedRoad> roads(EdgeCopies edges, MapRoads map) {
    Map<Long, SideRoad> roads = new LinkedHashMap<>();
    for (Row row : edges.weights()) {
      Segment segment = map.find(row.from(), row.to());
      if (segment != null) {
        double metres = map.rows().metres(segment);
        roads.put(
            id(row), new SideRoad(row.from(), row.to(), row.weight(), false, row.stamp(), metres));
      }
    }
    for (Row row : edges.stops()) {
      roads.computeIfPresent(id(row), (_, it) -> it.withSpeed(TrafficRow.CLOSED, row.stamp(), 0));
    }
    for (Row row : edges.closures()) {
      roads.computeIfPresent(id(row), (_, it) -> it.withWeight(TrafficRow.CLOSED, 0));
    }
    return roads.values().stream()
        .map(it -> new PlacedRoad(it, map.placeOf(it.from(), it.to()).orElseThrow()))
        .toList();
  }

  private static long id(Row row) {
    return SideRoad.idOf(row.from(), row.to());
  }

  private void send(
      long map,
      boolean gives,
      boolean keepsPlaces,
      List<PlacedRoad> roads,
      Function<List<PlacedRoad>, List<Change>> changes) {
    int first = 0;
    do {
      int end = Math.min(roads.size(), first + PlacedRoad.IN_A_PART);
      List<PlacedRoad> some = roads.subList(first, end);
      var part =
          new SideMove(
              map,
              gives,
              some.stream().map(PlacedRoad::road).toList(),
              changes.apply(some),
              end == roads.size());
      sender.accept(
          keepsPlaces ? new PlacedMove(part, PlacedRoad.placesOf(some), List.of()) : part);
      first = end;
    } while (first < roads.size());
  }
}
