package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.awt.geom.Line2D;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import meridian.graph.Graph;
import meridian.graph.Origin;
import meridian.graph.TrafficRow;
import meridian.index.build.CellTree;
import meridian.index.position.Snap;
import meridian.osm.RandomTown;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every kind of lookup on split maps, against a search that remembers a car's last four nodes. */
class RandomMapsTest {
  private static final int SIDE = RandomTown.SIDE;

  @TempDir Path folder;

  @Test
  void everyLookupObeysRestrictionsAndBarriersUnderTraffic() {
    for (int seed = 0; seed < 60; seed++) {
      var town = new Town(seed, 0);
      town.checkNodes();
      town.changeTraffic();
      town.checkNodes();
      town.checkPositions();
    }
  }

  @Test
  void destinationOnlyRoadsCutNothingOff() {
    for (int seed = 0; seed < 60; seed++) {
      var town = new Town(seed, 0.3);
      long[][] times = town.index.table(town.graph.ids(), town.graph.ids());
      for (int from = 0; from < times.length; from++) {
        Map<Long, Long> unlimited = town.timesFrom(List.of(town.graph.ids()[from]), -1);
        for (int to = 0; to < times.length; to++) {
          long least = unlimited.getOrDefault(town.graph.ids()[to], Route.UNREACHABLE);
          assertThat(times[from][to] < 0).as("seed %d", seed).isEqualTo(least < 0);
          assertThat(times[from][to]).isGreaterThanOrEqualTo(least);
        }
      }
      town.checkPositionsAreReached();
    }
  }

  private record Car(long time, List<Long> past) {}

  private final class Town {
    final SplittableRandom random;
    final RandomTown town;
    final Interpreter space = new Interpreter();
    final Graph graph;
    final int[] weights;
    final RoadIndex index;
    final long[] depots;

    Town(long seed, double localShare) {
      random = new SplittableRandom(seed);
      town = new RandomTown(random, new RandomTown.Mix(0.2, 1.0 / 3, localShare, true), folder);
      graph = town.graph;
      weights = graph.weights().clone();
      depots = new long[] {graph.ids()[0], graph.ids()[graph.vertexCount() / 2]};
      var origins =
          List.of(
              new Origin("set", depots, OptionalLong.empty()),
              new Origin("one", new long[] {depots[1]}, OptionalLong.empty()));
      space.load(graph, origins, new CellTree.Sizes(4, 2, random.nextBoolean() ? 1000 : 8));
      index = new RoadIndex(space);
    }

    int weight(long from, long to) {
      int edge = town.edge(from, to);
      return edge < 0 ? -1 : weights[edge];
    }

    boolean mayGo(List<Long> past, long next) {
      return weight(past.getLast(), next) >= 0
          && town.mayGo(past, next, ahead -> weight(past.getLast(), ahead) < 0);
    }

    /** The time to each node, or with {@code next}, only where the car may go on to that node. */
    Map<Long, Long> timesFrom(List<Long> start, long next) {
      Map<Long, Long> times = new HashMap<>();
      Set<List<Long>> settled = new HashSet<>();
      var queue = new PriorityQueue<Car>((one, other) -> Long.compare(one.time(), other.time()));
      queue.add(new Car(0, start));
      while (!queue.isEmpty()) {
        Car car = queue.remove();
        long here = car.past().getLast();
        if (!settled.add(car.past())) {
          continue;
        }
        if (next < 0 || mayGo(car.past(), next)) {
          times.putIfAbsent(here, car.time());
        }
        for (long onward : town.neighbours(here)) {
          if (mayGo(car.past(), onward)) {
            queue.add(new Car(car.time() + weight(here, onward), town.after(car.past(), onward)));
          }
        }
      }
      return times;
    }

    void changeTraffic() {
      List<TrafficRow> rows = new ArrayList<>();
      for (int edge = 0; edge < weights.length; edge++) {
        if (random.nextInt(4) == 0) {
          weights[edge] = random.nextInt(4) == 0 ? TrafficRow.CLOSED : 1 + random.nextInt(9000);
          rows.add(
              new TrafficRow(
                  graph.ids()[graph.tail(edge)], graph.ids()[graph.heads()[edge]], weights[edge]));
        }
      }
      index.traffic(rows).tuples().forEach(space::write);
      space.runInStages();
      assertThat(index.changes(OptionalLong.empty(), 1000).rows())
          .containsExactlyInAnyOrderElementsOf(rows);
      assertThat(index.roads(index.bounds().orElseThrow(), 1000))
          .hasSize(graph.edgeCount())
          .allMatch(road -> road.weight() == weight(road.from().id(), road.to().id()));
    }

    void checkNodes() {
      long[] ids = graph.ids();
      long[][] table = index.table(ids, ids);
      Map<Long, Long> fromDepots = new HashMap<>();
      for (int from = 0; from < ids.length; from++) {
        Map<Long, Long> times = timesFrom(List.of(ids[from]), -1);
        for (int to = 0; to < ids.length; to++) {
          Route route = index.route(ids[from], ids[to], true);
          assertThat(route.time())
              .isEqualTo(times.getOrDefault(ids[to], -1L))
              .isEqualTo(table[from][to]);
          if (route.reachable()) {
            assertThat(route.path()).startsWith(ids[from]).endsWith(ids[to]);
            assertThat(legalTime(route.path())).isEqualTo(route.time());
          }
        }
        if (Arrays.binarySearch(depots, ids[from]) >= 0) {
          times.forEach((node, time) -> fromDepots.merge(node, time, Math::min));
        }
      }
      checkOrigin("set", fromDepots);
      checkOrigin("one", timesFrom(List.of(depots[1]), -1));
    }

    long legalTime(long[] path) {
      List<Long> nodes = Arrays.stream(path).boxed().toList();
      long time = 0;
      for (int i = 1; i < path.length; i++) {
        assertThat(mayGo(nodes.subList(0, i), path[i])).as("step %d of %s", i, nodes).isTrue();
        time += weight(path[i - 1], path[i]);
      }
      return time;
    }

    void checkOrigin(String name, Map<Long, Long> times) {
      Map<Long, Long> listed = new HashMap<>();
      OptionalLong start = OptionalLong.empty();
      do {
        ReachPage page = index.reach(name, start, 3);
        for (int i = 0; i < page.times().length; i++) {
          assertThat(listed.put(page.vertices()[i], page.times()[i])).isNull();
        }
        start = page.next();
      } while (start.isPresent());
      assertThat(listed).isEqualTo(times);
      times.forEach((node, time) ->
          assertThat(legalTime(index.route(name, node, true).path())).isEqualTo(time));
    }

    Snap snap(Snap.End end) {
      int x = random.nextInt(SIDE * 1000);
      int y = random.nextInt(SIDE * 1000);
      Snap snap = index.snap(x, y, end).orElseThrow();
      double least =
          index.roads(index.bounds().orElseThrow(), 1000).stream()
              .mapToDouble(road ->
                  Line2D.ptSegDist(
                      road.from().longitude(),
                      road.from().latitude(),
                      road.to().longitude(),
                      road.to().latitude(),
                      x,
                      y))
              .min()
              .orElseThrow();
      assertThat(snap.metres()).isCloseTo(least * 0.111195, within(0.3));
      return snap;
    }

    /** The open directions of a snap's segment, each with the time from its first node. */
    List<Car> sides(Snap snap) {
      if (snap.isNode()) {
        return List.of(new Car(0, List.of(snap.from())));
      }
      List<Car> sides = new ArrayList<>();
      for (List<Long> side :
          List.of(List.of(snap.from(), snap.to()), List.of(snap.to(), snap.from()))) {
        int weight = weight(side.getFirst(), side.getLast());
        double share = side.getFirst() == snap.from() ? snap.share() : 1 - snap.share();
        if (weight >= 0) {
          sides.add(new Car(Math.round(share * weight), side));
        }
      }
      return sides;
    }

    void checkPositions() {
      for (int i = 0; i < 30; i++) {
        Snap from = snap(Snap.End.START);
        Snap to = snap(Snap.End.FINISH);
        long least = leastTime(from, to);
        Route route = index.route(from, to, true);
        assertThat(route.time()).as("%s to %s", from, to).isEqualTo(least);
        assertThat(index.table(List.of(from), List.of(to))[0][0]).isEqualTo(least);
        assertThat(legalTime(route.path())).isGreaterThanOrEqualTo(least);
      }
    }

    void checkPositionsAreReached() {
      for (int i = 0; i < 100; i++) {
        Snap from = snap(Snap.End.START);
        Snap to = snap(Snap.End.FINISH);
        assertThat(index.route(from, to, false).reachable())
            .as("%s to %s", from, to)
            .isEqualTo(leastTime(from, to) >= 0);
      }
    }

    long leastTime(Snap from, Snap to) {
      if (from.at().equals(to.at())) {
        return 0;
      }
      List<Long> times = new ArrayList<>();
      for (Car start : sides(from)) {
        for (Car end : sides(to)) {
          long whole = from.isNode() ? 0 : weight(start.past().getFirst(), start.past().getLast());
          Long between =
              timesFrom(start.past(), to.isNode() ? -1 : end.past().getLast())
                  .get(end.past().getFirst());
          if (between != null) {
            times.add(whole - start.time() + between + end.time());
          }
          if (start.past().equals(end.past()) && start.time() <= end.time()) {
            times.add(end.time() - start.time());
          }
        }
      }
      return times.stream().min(Long::compare).orElse(Route.UNREACHABLE);
    }
  }
}
