package meridian.directions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import meridian.graph.TrafficRow;
import meridian.index.Interpreter;
import meridian.index.OneRegion;
import meridian.index.RoadIndex;
import meridian.index.Route;
import meridian.index.build.CellTree;
import meridian.index.position.Located;
import meridian.index.position.RoadFilter;
import meridian.index.position.Snap;
import meridian.index.position.TripEnd;
import meridian.index.position.TripTable;
import meridian.osm.RandomTown;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Routes with stops and bearings on random towns with closures, judged by the towns' tags. */
class RandomStopsTest {
  private static final long TOWNS = Long.getLong("meridian.towns", 60);
  private static final int TOURS = 40;

  @TempDir Path folder;
  private int checked;

  @Test
  void aRouteIsOneWalkThatTheTagsAllow() {
    inTowns(0.25, Trial::checkWalks);
  }

  /** This town has a stop before a via way, with a place to turn round that the ban forbids. */
  @Test
  void aCarDoesNotTurnRoundOutOfARestrictionAfterAStop() {
    new Trial(85, 0.25).checkWalks();
  }

  @Test
  void aRouteIsTheFastestThatTurnsRoundAtNoStop() {
    inTowns(
        0,
        trial -> {
          for (int tour = 0; tour < TOURS; tour++) {
            trial.checkTime(trial.stops());
          }
        });
  }

  @Test
  void withoutObstaclesACarThatMayTurnRoundDrivesTheFastestLegs() {
    inTowns(0.25, Trial::checkLegs);
  }

  @Test
  void aCellIsItsPairsRoute() {
    inTowns(0.25, Trial::checkTable);
  }

  /** This town bans a U-turn, by a via way, at a node that has only two neighbours. */
  @Test
  void aBanOnTurningRoundHoldsAfterAStop() {
    var trial = new Trial(253, 0);
    for (int tour = 0; tour < TOURS; tour++) {
      trial.checkTime(trial.stops());
    }
  }

  @Test
  void amongMainRoadsRoutesAreStillWalksAndCells() {
    LongFunction<String> classes = way -> way % 3 == 0 ? "road" : "primary";
    inTowns(
        0.25,
        classes,
        trial -> {
          trial.checkWalks();
          trial.checkTable();
        });
  }

  private void inTowns(double zones, Consumer<Trial> check) {
    inTowns(zones, _ -> "road", check);
  }

  private void inTowns(double zones, LongFunction<String> classes, Consumer<Trial> check) {
    for (long seed = 0; seed < TOWNS; seed++) {
      try {
        check.accept(new Trial(seed, zones, classes));
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed + ": " + e, e);
      }
    }
    assertThat(checked).isGreaterThan((int) TOWNS * 5);
  }

  private final class Trial {
    final SplittableRandom random;
    final RandomTown town;
    final boolean hasObstacles;
    final Interpreter space = new Interpreter();
    final RoadIndex whole;
    final RoadIndex index;
    final List<List<Long>> segments = new ArrayList<>();
    final Map<List<Long>, Integer> weights = new HashMap<>();

    Trial(long seed, double zones) {
      this(seed, zones, _ -> "road");
    }

    Trial(long seed, double zones, LongFunction<String> classes) {
      random = new SplittableRandom(seed);
      hasObstacles = seed % 4 > 0;
      var mix =
          new RandomTown.Mix(
              random.nextDouble(0.1, 0.35), random.nextDouble(0.25), zones, hasObstacles);
      town = new RandomTown(random, mix, folder, classes);
      space.load(town.graph, List.of(), new CellTree.Sizes(4, 2, random.nextBoolean() ? 1000 : 8));
      whole = new RoadIndex(space);
      close(random.nextBoolean() ? 0 : 0.08);
      index = random.nextInt(4) > 0 ? whole : new RoadIndex(new OneRegion(space, random, _ -> {}));
    }

    void close(double share) {
      List<TrafficRow> rows = new ArrayList<>();
      for (long from : town.graph.ids()) {
        for (long to : town.neighbours(from)) {
          if (town.edge(from, to) < 0) {
            continue;
          }
          segments.add(List.of(from, to));
          if (random.nextDouble() < share) {
            rows.add(new TrafficRow(from, to, TrafficRow.CLOSED));
          } else {
            weights.put(List.of(from, to), town.graph.weights()[town.edge(from, to)]);
          }
        }
      }
      post(rows);
    }

    void post(List<TrafficRow> rows) {
      whole.traffic(rows).tuples().forEach(space::write);
      space.runInStages();
    }

    List<Long> segment() {
      return segments.get(random.nextInt(segments.size()));
    }

    List<Snap> stops() {
      return Stream.generate(this::stop).distinct().limit(random.nextInt(2, 6)).toList();
    }

    Snap stop() {
      List<Long> ends = segment();
      Located from = whole.spot(Math.min(ends.getFirst(), ends.getLast())).orElseThrow();
      Located to = whole.spot(Math.max(ends.getFirst(), ends.getLast())).orElseThrow();
      int kind = random.nextInt(3);
      double share = kind == 0 ? random.nextInt(5) / 4.0 : random.nextInt(1, 4) / 4.0;
      var at =
          new Located(
              from.id(),
              (int) (from.longitude() + share * (to.longitude() - from.longitude())),
              (int) (from.latitude() + share * (to.latitude() - from.latitude())));
      var along = new Snap(at, 0, from.id(), to.id(), share, true);
      return kind == 0
          ? along.toward(ends.getLast())
          : kind == 1 ? along : Snap.node(ends.getLast());
    }

    static long millis(List<Drive> drives) {
      return drives.stream().mapToLong(drive -> drive.route().time()).sum();
    }

    /** A car that a restriction has sent into a road cannot turn at a closure there. */
    void checkTime(List<Snap> stops) {
      OptionalLong most = new TownDriver(town, weights, !hasObstacles, false).leastMillis(stops);
      if (most.isPresent()) {
        long least = new TownDriver(town, weights, true, true).leastMillis(stops).orElseThrow();
        assertThat(
                Itinerary.through(index, stops, _ -> Onward.STRAIGHT)
                    .map(Trial::millis)
                    .orElse(-1L))
            .as("%s", stops)
            .isBetween(least, most.getAsLong());
        checked++;
      }
    }

    void checkLegs() {
      for (int tour = 0; tour < TOURS && !hasObstacles; tour++) {
        List<Snap> stops = stops();
        assertThat(Itinerary.through(index, stops, _ -> Onward.EITHER_WAY).map(Trial::millis))
            .as("%s", stops)
            .isEqualTo(Itinerary.through(index, stops, _ -> Onward.AFRESH).map(Trial::millis));
        checked++;
      }
    }

    void checkWalks() {
      for (int tour = 0; tour < TOURS; tour++) {
        checkWalk(stops(), tour % 4 == 0 ? Onward.EITHER_WAY : Onward.STRAIGHT);
      }
    }

    void checkWalk(List<Snap> stops, Onward onward) {
      Optional<List<Drive>> found = Itinerary.through(index, stops, _ -> onward);
      if (!hasObstacles && Itinerary.through(index, stops, _ -> Onward.AFRESH).isPresent()) {
        assertThat(found).as("each leg of %s has a route", stops).isPresent();
      }
      List<Long> walk = new ArrayList<>();
      for (Drive drive : found.orElse(List.of())) {
        List<Piece> pieces = Piece.of(index, drive);
        assertThat(pieces.stream().mapToLong(Piece::millis).sum()).isEqualTo(drive.route().time());
        if (walk.isEmpty()) {
          checkHeading(drive.from(), pieces.getFirst());
        }
        checkHeading(drive.to(), pieces.getLast());
        assertThat(drive.route().zoneCrossings())
            .as("%s by %s", drive, pieces)
            .isEqualTo(crossings(drive));
        extend(walk, drive);
        checked++;
      }
    }

    /** A trip that goes nowhere needs no open road, and on a closed one it has no heading. */
    void checkHeading(Snap stop, Piece piece) {
      if (!stop.isDirected()) {
        return;
      }
      if (!weights.containsKey(List.of(stop.behind(), stop.ahead()))) {
        assertThat(piece.from()).isEqualTo(piece.to());
      } else {
        assertThat(List.of(piece.from().id(), piece.to().id()))
            .containsExactly(stop.behind(), stop.ahead());
      }
    }

    /** To turn round at a stop is always possible, and ends the car's past. */
    void extend(List<Long> walk, Drive drive) {
      long[] path = drive.route().path();
      boolean turnsRound =
          !walk.isEmpty() && walk.getLast() == path[0] && RandomTown.turnsRound(walk, path[1]);
      if (walk.isEmpty() || turnsRound) {
        walk.clear();
        walk.add(path[0]);
      } else if (!drive.from().isNode()) {
        assertThat(walk.removeLast()).isEqualTo(path[1]);
      }
      assertThat(walk.getLast()).isEqualTo(path[0]);
      for (int i = 1; i < path.length; i++) {
        assertThat(
                weights.containsKey(List.of(path[i - 1], path[i])) && town.obeysTags(walk, path[i]))
            .as("%d after %s, in %s", path[i], walk, drive)
            .isTrue();
        walk.add(path[i]);
      }
    }

    int crossings(Drive drive) {
      long[] path = drive.route().path();
      int crossings = 0;
      boolean wasOpen = false;
      for (int i = 1; i < path.length; i++) {
        long node = path[i];
        boolean isLocal = town.isLocal(path[i - 1], node);
        boolean zoneEnds =
            i < path.length - 1
                ? !town.isLocal(node, path[i + 1]) || town.isOnMainNetwork(node)
                : drive.to().isNode() && town.hasOpenRoadTo(node);
        crossings += wasOpen && isLocal && zoneEnds ? 1 : 0;
        wasOpen |= !isLocal || zoneEnds;
      }
      return crossings;
    }

    TripEnd place(Snap.End end) {
      RoadFilter roads =
          random.nextInt(3) == 0 ? RoadFilter.ANY : RoadFilter.heading(random.nextInt(360), 80);
      int side = RandomTown.SIDE * 1000;
      return whole
          .tripEnd(random.nextInt(side), random.nextInt(side), end, 10_000, roads)
          .orElseThrow();
    }

    void checkTable() {
      List<Long> slow = segment();
      post(
          List.of(
              new TrafficRow(slow.getFirst(), slow.getLast(), Integer.MAX_VALUE),
              new TrafficRow(town.graph.ids()[0], town.graph.ids()[random.nextInt(1, 12)], 9001)));
      List<TripEnd> from = Stream.generate(() -> place(Snap.End.START)).limit(12).toList();
      List<TripEnd> to =
          Stream.generate(() -> place(Snap.End.FINISH)).limit(random.nextInt(3, 14)).toList();
      TripTable table = whole.tripTable(from, to);
      for (int i = 0; i < from.size(); i++) {
        TripTable.Row row = table.row(i, true);
        for (int j = 0; j < to.size(); j++) {
          List<Snap> ends =
              List.of(from.get(i).startFor(to.get(j)), to.get(j).finishFor(from.get(i)));
          Optional<List<Drive>> route = Itinerary.through(whole, ends, _ -> Onward.STRAIGHT);
          assertThat(row.times()[j])
              .as("%s", ends)
              .isEqualTo(route.map(Trial::millis).orElse(Route.UNREACHABLE));
          if (route.isPresent()) {
            double metres = Piece.of(whole, route.get()).stream().mapToDouble(Piece::metres).sum();
            assertThat(row.metres()[j]).as("%s", ends).isCloseTo(metres, within(0.5));
            checked++;
          }
        }
      }
    }
  }
}
