package meridian.index.profile;

import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import meridian.graph.TrafficRow;
import meridian.index.MissingRowException;
import meridian.index.RoadIndex;
import meridian.index.traffic.EdgeCopies;
import meridian.index.traffic.EdgeCopies.Row;
import meridian.index.traffic.Segment;
import meridian.rules.Annotations;
import meridian.rules.Catalog;
import meridian.rules.Change;
import meridian.rules.Names;
import meridian.rules.ProfileRow;
import meridian.rules.Shape;
import meridian.rules.SideMove;
import meridian.rules.SideMove.SideState;
import meridian.rules.SideRoad;
import meridian.rules.SideRows;
import meridian.rules.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * Moves traffic between the cells and the {@link SideRoad}s after a release of the car's map. A
 * switch freezes both the old cells and the side roads, and writers wait for the step that concerns
 * them. So every mover reads the same, and any may begin, stop or pause.
 */
public final class SideMover {
  private static final List<Class<? extends Record>> TABLES =
      Stream.concat(RoadIndex.TABLES.stream(), Stream.of(Annotations.class)).toList();
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final long CACHE_BYTES = 64 << 20;
  private static final int ROADS_IN_A_PART = 10_000;
  private static final int CELLS_AT_ONCE = 500;

  private final Consumer<SideMove> sender;

  private SideMover(Consumer<SideMove> sender) {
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
  public static boolean settle(
      Space car, Supplier<List<Space>> profiles, Consumer<SideMove> sender) {
    try (Mirror cars = car.mirror(CACHE_BYTES, TABLES)) {
      var mover = new SideMover(sender);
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
        mover.step(view, state, profiles);
      }
    }
  }

  private void step(MirrorView view, @Nullable SideState state, Supplier<List<Space>> profiles) {
    var ended = new CompletableFuture<Boolean>();
    var _ = view.keep(ended);
    try {
      if (state == null) {
        sender.accept(SideMove.BEGINNING);
      } else if (hasGiven(view)) {
        take(view, state.taken(), profiles);
      } else {
        give(view);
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

  private void give(MirrorView view) {
    MapRoads served = MapRoads.served(view);
    List<SideRoad> leaving = new ArrayList<>();
    for (SideRoad road : view.at(SideRoad.class, SideRoad.KEY)) {
      // All roads are compared after a release, so those that were reset need no longer be listed.
      if (served.has(road, false) || road.isUntouched()) leaving.add(road);
    }
    send(served.catalog().map(), true, leaving, some -> changes(some, view));
  }

  private static List<Change> changes(List<SideRoad> roads, MirrorView view) {
    MapRoads served = MapRoads.served(view);
    var copies = new EdgeCopies(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (SideRoad road : roads) {
      Segment segment = road.isUntouched() ? null : served.find(road.from(), road.to());
      if (segment == null) continue;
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

  /** What no profile has is only a leftover of the release. */
  private void take(MirrorView view, long oldMap, Supplier<List<Space>> profiles) {
    MapRoads served = MapRoads.served(view);
    List<SideRoad> kept = within(profiles, lost(view, oldMap, served));
    send(served.catalog().map(), false, kept, _ -> List.of());
  }

  /**
   * The tuples that reset the side roads which no profile has any more. Their traffic would
   * otherwise come back with a later map, and no row could lift it until then.
   */
  public static List<SideRows> forgetting(Space car, Supplier<List<Space>> profiles) {
    try (Mirror cars = car.mirror(CACHE_BYTES, RoadIndex.TABLES)) {
      MirrorView view = cars.fresh(PATIENCE).join();
      if (!hasTaken(view)) {
        return List.of();
      }
      long map = RoadIndex.of(view).catalog().map();
      Set<SideRoad> gone = new LinkedHashSet<>();
      view.at(SideRoad.class, SideRoad.KEY).forEach(gone::add);
      gone.removeIf(SideRoad::isUntouched);
      within(profiles, List.copyOf(gone)).forEach(gone::remove);
      return gone.stream()
          .map(it -> new SideRows.SideRow(it.from(), it.to(), TrafficRow.RESET, Stamp.NONE, 0))
          .gather(Gatherers.windowFixed(ROADS_IN_A_PART))
          .map(rows -> new SideRows(map, false, rows, List.of()))
          .toList();
    }
  }

  /** Those of the roads that some profile has. */
  private static List<SideRoad> within(Supplier<List<Space>> profiles, List<SideRoad> roads) {
    Set<SideRoad> had = new LinkedHashSet<>();
    for (Space profile : roads.isEmpty() ? List.<Space>of() : profiles.get()) {
      try (Mirror mirror = profile.mirror(CACHE_BYTES, RoadIndex.TABLES)) {
        had.addAll(
            mirror.fresh(PATIENCE).thenCompose(it -> it.compute(own -> within(own, roads))).join());
      }
    }
    return List.copyOf(had);
  }

  private static List<SideRoad> within(MirrorView own, List<SideRoad> roads) {
    if (own.get(Catalog.class, Catalog.KEY) == null) {
      return roads;
    }
    MapRoads map = MapRoads.served(own);
    return roads.stream().filter(it -> map.has(it, true)).toList();
  }

  private static List<SideRoad> lost(MirrorView view, long oldMap, MapRoads served) {
    if (view.get(Catalog.class, Catalog.spareKey(oldMap)) == null) {
      return List.of();
    }
    MapRoads old = MapRoads.of(view, oldMap);
    List<SideRoad> lost = new ArrayList<>();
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
                .filter(it -> !served.has(it, true))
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
  private static List<SideRoad> roads(EdgeCopies edges, MapRoads map) {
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
    return List.copyOf(roads.values());
  }

  private static long id(Row row) {
    return SideRoad.idOf(row.from(), row.to());
  }

  private void send(
      long map,
      boolean gives,
      List<SideRoad> roads,
      Function<List<SideRoad>, List<Change>> changes) {
    int first = 0;
    do {
      int end = Math.min(roads.size(), first + ROADS_IN_A_PART);
      List<SideRoad> some = List.copyOf(roads.subList(first, end));
      sender.accept(new SideMove(map, gives, some, changes.apply(some), end == roads.size()));
      first = end;
    } while (first < roads.size());
  }
}
