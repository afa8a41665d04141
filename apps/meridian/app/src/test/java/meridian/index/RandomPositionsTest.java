package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.graph.Graph;
import meridian.graph.Origin;
import meridian.graph.TrafficRow;
import meridian.index.build.CellTree;
import meridian.index.position.Located;
import meridian.index.position.Snap;
import meridian.index.position.TripEnd;
import meridian.index.position.TripTable;
import meridian.osm.MapText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Trips between positions, on maps that are full of scraps, one-way stubs and barriers. */
class RandomPositionsTest {
  private static final int SEEDS = Integer.getInteger("seeds", 40);
  private static final int SIDE = 7;
  private static final int PLACES = 14;
  private static final int RADIUS = 10_000;

  @TempDir Path folder;

  @Test
  void aCellEqualsTheRouteOfItsPairAndAPlaceIsNoTimeFromItself() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var town = new Town(seed, 0.1);
      town.addSegments();
      town.closeSome();
      List<TripEnd> starts = town.ends(Snap.End.START);
      List<TripEnd> finishes = town.ends(Snap.End.FINISH);
      town.checkTable(starts, finishes);
      town.checkTable(starts, finishes.subList(0, 1 + seed % 6));
      for (int i = 0; i < PLACES; i++) {
        assertThat(town.trip(starts.get(i), finishes.get(i)).time()).as("seed %d", seed).isZero();
      }
    }
  }

  /** The index's own search says which nearest points are joined. It shares no code with scraps. */
  @Test
  void aTripLeavesItsNearestPointsJustIfNoRoadJoinsThem() {
    int stayed = 0;
    int moved = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      var town = new Town(seed, 0);
      if (seed % 2 == 0) {
        town.addSegments();
      }
      List<TripEnd> starts = town.ends(Snap.End.START);
      for (TripEnd to : town.ends(Snap.End.FINISH)) {
        for (TripEnd from : starts) {
          boolean joined = town.index.route(from.nearest(), to.nearest(), false).reachable();
          assertThat(List.of(from.startFor(to), to.finishFor(from)))
              .as("seed %d", seed)
              .isEqualTo(
                  joined
                      ? List.of(from.nearest(), to.nearest())
                      : List.of(from.onNetwork(), to.onNetwork()));
          if (!from.nearest().equals(from.onNetwork())) {
            stayed += joined ? 1 : 0;
            moved += joined ? 0 : 1;
          }
        }
      }
    }
    assertThat(List.of(stayed, moved)).allMatch(count -> count > SEEDS);
  }

  @Test
  void aRouteFromAnOriginIsTheFastestOfItsMembersOwn() {
    int mixed = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      var town = new Town(seed, seed % 2 * 0.2);
      long[] members = LongStream.generate(town::node).limit(8).toArray();
      long limit = seed % 3 == 0 ? 30_000 : Integer.MAX_VALUE;
      town.space.write(town.index.define(new Origin("depots", members, OptionalLong.of(limit))));
      town.closeSome();
      for (TripEnd to : town.ends(Snap.End.FINISH)) {
        List<Trip> own =
            LongStream.of(members)
                .mapToObj(id -> town.trip(town.index.tripEnd(id, Snap.End.START), to))
                .map(trip -> new Trip(trip.ends.subList(1, 2), trip.time > limit ? -1 : trip.time))
                .toList();
        RoadIndex.Arrival arrival = town.index.route("depots", to, Route.Detail.PATH);
        assertThat(arrival.route().time())
            .as("seed %d", seed)
            .isEqualTo(
                own.stream().mapToLong(Trip::time).filter(time -> time >= 0).min().orElse(-1));
        assertThat(own).contains(new Trip(List.of(arrival.at().at()), arrival.route().time()));
        mixed += own.stream().map(Trip::ends).distinct().count() > 1 ? 1 : 0;
      }
    }
    assertThat(mixed).isGreaterThan(SEEDS / 2);
  }

  @Test
  void aClosureShortensNoRouteFromAnOrigin() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var town = new Town(seed, 0);
      town.addSegments();
      for (int round = 0; round < 3; round++) {
        List<Long> before = town.timesFromDepots();
        town.closeSome();
        assertThat(town.timesFromDepots())
            .as("seed %d", seed)
            .zipSatisfy(before, (is, was) -> assertThat(is).isGreaterThanOrEqualTo(was));
      }
    }
  }

  @Test
  void aClosureMovesNoEndAndShortensNoTrip() {
    int cutOff = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      var town = new Town(seed, 0);
      town.addSegments();
      List<Trip> before = town.trips();
      for (int round = 0; round < 3; round++) {
        town.closeSome();
        List<Trip> after = town.trips();
        for (int i = 0; i < after.size(); i++) {
          Trip was = before.get(i);
          Trip is = after.get(i);
          assertThat(is.ends()).as("seed %d", seed).isEqualTo(was.ends());
          if (is.time() != Route.UNREACHABLE) {
            assertThat(was.time()).as("seed %d: %s", seed, is).isBetween(0L, is.time());
          } else if (was.time() != Route.UNREACHABLE) {
            cutOff++;
          }
        }
        before = after;
      }
    }
    assertThat(cutOff).isGreaterThan(SEEDS);
  }

  @Test
  void aPointIsClosedJustIfEveryRoadThatServesItIs() {
    int closed = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      var town = new Town(seed, 0.1);
      town.closeSome();
      town.closeSome();
      town.addSegments();
      List<Road> roads = town.index.roads(town.index.bounds().orElseThrow(), 1000);
      for (Snap.End end : Snap.End.values()) {
        for (TripEnd place : town.ends(end).subList(1, PLACES)) {
          Snap snap = place.nearest();
          List<Road> serving = roads.stream().filter(road -> serves(road, snap, end)).toList();
          assertThat(snap.closed())
              .as("seed %d: %s", seed, snap)
              .isEqualTo(!serving.isEmpty() && serving.stream().allMatch(it -> it.weight() < 0));
          closed += snap.closed() ? 1 : 0;
        }
      }
    }
    assertThat(closed).isGreaterThan(SEEDS);
  }

  private static boolean serves(Road road, Snap snap, Snap.End end) {
    return snap.isNode()
        ? snap.from() == (end == Snap.End.START ? road.from() : road.to()).id()
        : List.of(snap.from(), snap.to()).containsAll(List.of(road.from().id(), road.to().id()));
  }

  private record Trip(List<Located> ends, long time) {}

  private final class Town {
    final SplittableRandom random;
    final Interpreter space = new Interpreter();
    final Graph graph;
    final RoadIndex index;
    final List<long[]> segments = new ArrayList<>();
    final List<int[]> positions;

    Town(long seed, double localShare) {
      random = new SplittableRandom(seed);
      var text = new MapText();
      long way = 0;
      for (long node = 0; node < SIDE * SIDE; node++) {
        double east = node % SIDE + random.nextDouble(0.4);
        double north = Math.floorDiv(node, SIDE) + random.nextDouble(0.4);
        text.node(node, east, north, random.nextInt(15) == 0 ? "barrier=bollard" : "");
        for (long other : new long[] {node % SIDE == 0 ? -1 : node - 1, node - SIDE}) {
          if (other >= 0 && random.nextInt(3) > 0) {
            String oneWay = List.of("yes", "-1", "no", "no", "no").get(random.nextInt(5));
            String access = random.nextDouble() < localShare ? ",access=destination" : "";
            text.way(++way, "highway=road,oneway=" + oneWay + access, node, other);
          }
        }
      }
      graph = text.read(folder);
      var depots = new Origin("depots", new long[] {node(), node()}, OptionalLong.empty());
      space.load(graph, List.of(depots), new CellTree.Sizes(4, 2, seed % 3 == 0 ? 8 : 1000));
      index = new RoadIndex(space);
      for (int edge = 0; edge < graph.edgeCount(); edge++) {
        segments.add(new long[] {graph.ids()[graph.tail(edge)], graph.ids()[graph.heads()[edge]]});
      }
      // Places come in close pairs, so that many share a scrap.
      positions =
          Stream.generate(
                  () -> new int[] {random.nextInt(SIDE * 1000), random.nextInt(SIDE * 1000)})
              .flatMap(at -> Stream.of(at, new int[] {at[0] + 300, at[1] - 300}))
              .limit(PLACES)
              .toList();
    }

    long node() {
      return graph.ids()[random.nextInt(graph.vertexCount())];
    }

    /** The first place is a node, by its id. */
    List<TripEnd> ends(Snap.End end) {
      long node = index.nearest(positions.get(1)[0], positions.get(1)[1]).orElseThrow().id();
      return Stream.concat(
              Stream.of(index.tripEnd(node, end)),
              positions.stream()
                  .skip(1)
                  .map(at -> index.tripEnd(at[0], at[1], end, RADIUS).orElseThrow()))
          .toList();
    }

    Trip trip(TripEnd start, TripEnd finish) {
      Snap from = start.startFor(finish);
      Snap to = finish.finishFor(start);
      return new Trip(List.of(from.at(), to.at()), index.route(from, to, true).time());
    }

    /**
     * A route's path, its length alone and a table's cell each come by the length in their own way.
     */
    void checkTable(List<TripEnd> starts, List<TripEnd> finishes) {
      TripTable table = index.tripTable(starts, finishes);
      for (int i = 0; i < starts.size(); i++) {
        long[] times = table.row(i, false).times();
        TripTable.Row row = table.row(i, true);
        assertThat(row.times()).isEqualTo(times);
        for (int j = 0; j < finishes.size(); j++) {
          Snap from = starts.get(i).startFor(finishes.get(j));
          Snap to = finishes.get(j).finishFor(starts.get(i));
          Route route = index.route(from, to, true);
          assertThat(times[j]).as("%s to %s", from, to).isEqualTo(route.time());
          if (route.reachable()) {
            assertThat(index.line(route, from, to).orElseThrow().metres())
                .as("%s to %s", from, to)
                .isCloseTo(row.metres()[j], within(1e-6))
                .isCloseTo(index.route(from, to, Route.Detail.LENGTH).metres(), within(1e-6));
          }
        }
      }
    }

    List<Long> timesFromDepots() {
      return ends(Snap.End.FINISH).stream()
          .map(to -> index.route("depots", to, Route.Detail.PATH).route())
          .map(route -> route.reachable() ? route.time() : Long.MAX_VALUE)
          .toList();
    }

    /** Between all pairs of places. */
    List<Trip> trips() {
      List<TripEnd> starts = ends(Snap.End.START);
      List<Trip> trips = new ArrayList<>();
      for (TripEnd finish : ends(Snap.End.FINISH)) {
        starts.forEach(start -> trips.add(trip(start, finish)));
      }
      return trips;
    }

    /** Some lead anywhere, and some the other way along a street. */
    void addSegments() {
      List<long[]> added =
          IntStream.range(0, 6)
              .mapToObj(i -> {
                long[] street = segments.get(random.nextInt(segments.size()));
                return i % 2 == 0 ? new long[] {node(), node()} : new long[] {street[1], street[0]};
              })
              .toList();
      segments.addAll(added);
      send(added, 5000);
    }

    void closeSome() {
      send(segments.stream().filter(_ -> random.nextInt(5) == 0).toList(), TrafficRow.CLOSED);
    }

    void send(List<long[]> ends, int weight) {
      index
          .traffic(ends.stream().map(both -> new TrafficRow(both[0], both[1], weight)).toList())
          .tuples()
          .forEach(space::write);
      space.runInStages();
    }
  }
}
