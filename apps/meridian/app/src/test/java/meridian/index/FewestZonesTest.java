package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import meridian.graph.Origin;
import meridian.graph.TrafficRow;
import meridian.index.build.CellTree;
import meridian.index.position.Located;
import meridian.index.position.Snap;
import meridian.osm.RandomTown;
import meridian.osm.ZoneSearch;
import meridian.osm.ZoneSearch.Cost;
import meridian.osm.ZoneSearch.Place;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every kind of lookup on towns with zones, under traffic, against {@link ZoneSearch}. */
class FewestZonesTest {
  private static final long TOWNS = Long.getLong("meridian.towns", 120);
  private static final long FIRST_SEED = Long.getLong("meridian.seed", 0);

  /** The cases that the towns must bring up, lest the test hold only for want of them. */
  private enum Case {
    SEVERAL_CROSSINGS,
    BANNED_CROSSING,
    CROSSING_WITHIN_LIMIT,
    NEAREST_MEMBER_CROSSES_MORE
  }

  private final Map<Case, Integer> seen = new ConcurrentHashMap<>();
  @TempDir Path folder;

  @Test
  void theBestRouteCrossesTheFewestZonesWhateverTrafficClosesOrAdds() {
    LongStream.range(FIRST_SEED, FIRST_SEED + TOWNS)
        .parallel()
        .forEach(seed -> {
          try {
            checkTown(seed);
          } catch (IOException | RuntimeException | AssertionError e) {
            throw new AssertionError("seed " + seed + ": " + e, e);
          }
        });
    assertThat(seen).containsOnlyKeys(Case.values());
    assertThat(seen.values()).allMatch(count -> count > TOWNS);
  }

  @Test
  void aSegmentThatTakesNoTimeIsNotDrivenThereAndBack() throws IOException {
    checkTown(293);
  }

  private void checkTown(long seed) throws IOException {
    var trial = new TownTrial(seed);
    trial.check();
    for (int round = 0; round < 3; round++) {
      trial.changeTraffic(round > 0);
      trial.check();
    }
  }

  private void note(Case what, boolean happened) {
    if (happened) {
      seen.merge(what, 1, Integer::sum);
    }
  }

  private final class TownTrial {
    final SplittableRandom random;
    final RandomTown town;
    final long[] ids;
    final Interpreter space = new Interpreter();
    final RoadIndex index;
    final Map<List<Long>, Integer> loaded = new HashMap<>();
    final Map<List<Long>, Integer> weights = new HashMap<>();
    final List<Place> places = new ArrayList<>();
    final List<Origin> origins = new ArrayList<>();

    /** Keeps to the open roads, as they were loaded. */
    final ZoneSearch openRoads;

    ZoneSearch search;

    TownTrial(long seed) throws IOException {
      random = new SplittableRandom(seed);
      var mix =
          new RandomTown.Mix(
              random.nextDouble(0.05, 0.35),
              random.nextInt(5) == 0 ? 0.9 : random.nextDouble(0.4),
              random.nextDouble(0.15, 0.55),
              random.nextInt(3) > 0);
      town = new RandomTown(random, mix, Files.createTempDirectory(folder, "town"));
      ids = town.graph.ids();
      Map<List<Long>, Integer> open = new HashMap<>();
      for (long from : ids) {
        places.add(new Place(from, from));
        for (long to : town.neighbours(from)) {
          if (town.edge(from, to) >= 0) {
            loaded.put(List.of(from, to), town.graph.weights()[town.edge(from, to)]);
          }
          if (from < to && random.nextInt(3) == 0) {
            places.add(new Place(from, to));
          }
        }
      }
      weights.putAll(loaded);
      open.putAll(loaded);
      open.keySet().removeIf(ends -> town.isLocal(ends.getFirst(), ends.getLast()));
      openRoads = new ZoneSearch(town, open);
      search = new ZoneSearch(town, weights);
      checkMainNetwork(mix.obstacles());
      origins.add(origin("loaded set", 2 + random.nextInt(6)));
      origins.add(origin("loaded single", 1));
      var sizes = new CellTree.Sizes(4, 2, random.nextBoolean() ? 1000 : 8);
      space.load(town.graph, origins, sizes);
      index = new RoadIndex(random.nextBoolean() ? space : new OneRegion(space, random, _ -> {}));
    }

    /** The search takes the loader's word for which network is the main one. */
    void checkMainNetwork(boolean obstacles) {
      List<Place> nodes = LongStream.of(ids).mapToObj(id -> new Place(id, id)).toList();
      List<Place> main = nodes.stream().filter(it -> town.isOnMainNetwork(it.one())).toList();
      if (!Objects.requireNonNull(town.graph.split()).hasZones()) {
        return;
      }
      assertThat(main).allMatch(node -> isJoined(node, main.getFirst()));
      for (Place node : obstacles ? List.<Place>of() : nodes) {
        assertThat(nodes)
            .filteredOn(other -> openRoads.haveRoundTrip(node, other))
            .hasSizeLessThanOrEqualTo(main.size());
      }
    }

    long node() {
      return ids[random.nextInt(ids.length)];
    }

    Origin origin(String name, int members) {
      return new Origin(
          name,
          LongStream.generate(this::node).limit(members).toArray(),
          random.nextBoolean() ? OptionalLong.empty() : OptionalLong.of(random.nextInt(90_000)));
    }

    void changeTraffic(boolean closing) {
      List<TrafficRow> rows = new ArrayList<>();
      for (int i = 0; i < 4; i++) {
        rows.add(new TrafficRow(node(), node(), weight()));
      }
      for (List<Long> ends :
          weights.keySet().stream().sorted(Comparator.comparing(List::toString)).toList()) {
        int kind = random.nextInt(12);
        int weight =
            kind == 0 ? TrafficRow.RESET : kind < 3 && closing ? TrafficRow.CLOSED : weight();
        if (kind < 5) {
          rows.add(new TrafficRow(ends.getFirst(), ends.getLast(), weight));
        }
      }
      rows.stream().filter(row -> row.from() != row.to()).forEach(this::apply);
      index.traffic(rows).tuples().forEach(space::write);
      origins.add(origin("set " + origins.size(), 2 + random.nextInt(6)));
      space.write(index.define(origins.getLast()));
      space.runInAnyOrder(random);
      search = new ZoneSearch(town, weights);
    }

    /** No weight, however large, may make a zone worth crossing. */
    int weight() {
      int kind = random.nextInt(12);
      return kind == 0 ? Integer.MAX_VALUE : kind == 1 ? 0 : random.nextInt(30_000);
    }

    void apply(TrafficRow row) {
      List<Long> ends = List.of(row.from(), row.to());
      int weight = row.weight() == TrafficRow.RESET ? loaded.getOrDefault(ends, -1) : row.weight();
      weights.compute(ends, (_, _) -> weight < 0 ? null : weight);
    }

    void check() {
      List<Snap> snaps = places.stream().map(this::snap).toList();
      long[][] table = index.table(snaps, snaps);
      for (int i = 0; i < table.length; i++) {
        for (int j = 0; j < table.length; j++) {
          assertThat(table[i][j]).isEqualTo(checkRoute(places.get(i), places.get(j)).time());
        }
      }
      origins.forEach(this::checkOrigin);
    }

    Snap snap(Place place) {
      return place.one() == place.other()
          ? Snap.node(place.one())
          : new Snap(new Located(0, 0, 0), 0, place.one(), place.other(), 0.5, true);
    }

    Route checkRoute(Place from, Place to) {
      Route route = index.route(snap(from), snap(to), true);
      Optional<Cost> best = search.best(from, to);
      boolean crosses = best.filter(cost -> cost.crossings() > 0).isPresent();
      // Restrictions can leave two places joined both ways, but on no round that can be repeated.
      boolean banned =
          crosses
              && isJoined(from, to)
              && (!route.reachable() || openRoads.haveRoundTrip(from, to));
      assertThat(costOf(route))
          .as(() -> "from %s to %s by %s".formatted(from, to, Arrays.toString(route.path())))
          .isEqualTo(banned ? Optional.empty() : best);
      if (route.reachable() && snap(from).isNode() && snap(to).isNode()) {
        assertThat(route.path()).startsWith(from.one()).endsWith(to.one());
        checkPath(route);
      }
      note(Case.BANNED_CROSSING, banned);
      note(Case.SEVERAL_CROSSINGS, route.zoneCrossings() > 1);
      return route;
    }

    void checkPath(Route route) {
      assertThat(search.costOf(route.path()))
          .as(() -> Arrays.toString(route.path()))
          .isEqualTo(costOf(route));
      long[] path = route.path();
      for (int again = 0; again < path.length; again++) {
        for (int first = 0; first < again; first++) {
          if (path[first] == path[again]) {
            LongStream rest = LongStream.of(path).skip(again);
            assertThat(
                    search.costOf(
                        LongStream.concat(LongStream.of(path).limit(first), rest).toArray()))
                .as("%s without its loop at %d", Arrays.toString(path), path[first])
                .isNotEqualTo(costOf(route));
          }
        }
      }
    }

    Optional<Cost> costOf(Route route) {
      return Optional.of(new Cost(route.zoneCrossings(), route.time()))
          .filter(_ -> route.reachable());
    }

    boolean isJoined(Place one, Place other) {
      return openRoads.best(one, other).isPresent() && openRoads.best(other, one).isPresent();
    }

    void checkOrigin(Origin origin) {
      Map<Long, Long> times = new HashMap<>();
      for (Place to : places) {
        Route route = index.route(origin.name(), snap(to), true);
        checkNearestMember(origin, to, route);
        if (route.reachable() && snap(to).isNode()) {
          assertThat(route.path()[0]).isIn(LongStream.of(origin.vertices()).boxed().toList());
          checkPath(route);
          times.put(to.one(), route.time());
        }
        note(Case.CROSSING_WITHIN_LIMIT, origin.limit().isPresent() && route.zoneCrossings() > 0);
      }
      Map<Long, Long> listed = new HashMap<>();
      OptionalLong start = OptionalLong.empty();
      do {
        ReachPage page = index.reach(origin.name(), start, 1 + random.nextInt(12));
        for (int i = 0; i < page.times().length; i++) {
          assertThat(listed.put(page.vertices()[i], page.times()[i])).isNull();
        }
        start = page.next();
      } while (start.isPresent());
      assertThat(listed).isEqualTo(times);
    }

    /** The members' own routes have been checked by now. */
    void checkNearestMember(Origin origin, Place to, Route route) {
      Map<Place, Cost> costs = new HashMap<>();
      for (long id : origin.vertices()) {
        costOf(index.route(Snap.node(id), snap(to), false))
            .ifPresent(cost -> costs.put(new Place(id, id), cost));
      }
      long limit = origin.limit().orElse(Long.MAX_VALUE);
      if (route.reachable()) {
        assertThat(costs).containsValue(costOf(route).orElseThrow());
        assertThat(route.time()).isLessThanOrEqualTo(limit);
      }
      costs.forEach((member, cost) -> {
        note(Case.NEAREST_MEMBER_CROSSES_MORE, cost.crossings() < route.zoneCrossings());
        if (cost.time() <= limit) {
          assertThat(route.time()).as("from %s to %s", member, to).isBetween(0L, cost.time());
        }
      });
    }
  }
}
