package meridian.directions;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import meridian.graph.Graph;
import meridian.index.Interpreter;
import meridian.index.RoadIndex;
import meridian.index.build.CellTree;
import meridian.index.position.Located;
import meridian.index.position.Snap;
import meridian.osm.MapText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares trips through stops with a plain search over directed segments, on random towns. */
class ItineraryTest {
  private static final int SIDE = 6;
  private static final long NEVER = Long.MAX_VALUE / 2;

  @TempDir Path folder;
  private SplittableRandom random;
  private Graph graph;
  private RoadIndex index;
  private final Set<Long> onMainRoads = new HashSet<>();
  private final Set<Long> circles = new HashSet<>();

  /** With a third of its blocks' sides missing, it has many bends and dead ends. */
  private void drawTown(long seed) {
    random = new SplittableRandom(seed);
    var map = new MapText();
    var classes = new SplittableRandom(~seed);
    onMainRoads.clear();
    circles.clear();
    for (int node = 0; node < SIDE * SIDE; node++) {
      String circle = classes.nextInt(12) == 0 ? "highway=turning_circle" : "";
      if (!circle.isEmpty()) {
        circles.add((long) node);
      }
      map.node(node, node % SIDE + random.nextDouble(0.8), Math.floorDiv(node, SIDE), circle);
      for (int other : new int[] {node % SIDE == 0 ? -1 : node - 1, node - SIDE}) {
        if (other >= 0 && random.nextInt(3) > 0) {
          String oneWay = random.nextInt(8) > 0 ? "no" : random.nextBoolean() ? "yes" : "-1";
          boolean isMain = classes.nextInt(3) < seed % 4;
          if (isMain) {
            onMainRoads.addAll(List.of((long) node, (long) other));
          }
          String tags = "highway=%s,oneway=%s".formatted(isMain ? "primary" : "road", oneWay);
          map.way(100L * node + other, tags, node, other);
        }
      }
    }
    graph = map.read(folder);
    var space = new Interpreter();
    space.load(graph, List.of(), new CellTree.Sizes(6, 3, 1000));
    index = new RoadIndex(space);
  }

  private Snap halfway(int edge) {
    Located from =
        index.spot(graph.ids()[Math.min(graph.tail(edge), graph.heads()[edge])]).orElseThrow();
    Located to =
        index.spot(graph.ids()[Math.max(graph.tail(edge), graph.heads()[edge])]).orElseThrow();
    var at =
        new Located(
            from.id(),
            (from.longitude() + to.longitude()) / 2,
            (from.latitude() + to.latitude()) / 2);
    return new Snap(at, 0, from.id(), to.id(), 0.5, true);
  }

  private boolean isOn(int edge, int stop) {
    return edge == stop || edge == graph.edge(graph.heads()[stop], graph.tail(stop));
  }

  private long turningMillis(int edge) {
    int node = graph.heads()[edge];
    int[] others =
        IntStream.range(0, graph.vertexCount())
            .filter(v ->
                v != graph.tail(edge) && (graph.edge(node, v) >= 0 || graph.edge(v, node) >= 0))
            .toArray();
    long id = graph.ids()[node];
    boolean isMain = onMainRoads.contains(id);
    if (circles.contains(id)) {
      return 20_000;
    } else if (Arrays.stream(others).allMatch(v -> graph.edge(node, v) < 0)) {
      return isMain ? 60_000 : 20_000;
    }
    return others.length == 1 ? NEVER : isMain ? 600_000 : 60_000;
  }

  /** Each time is that at which the car enters a segment, having passed the stops so far. */
  private long leastMillis(int[] stops) {
    long[] times = new long[graph.edgeCount()];
    Arrays.setAll(times, edge -> isOn(edge, stops[0]) ? -half(edge) : NEVER);
    for (int i = 1; i < stops.length; i++) {
      for (int step = 0; step < times.length * times.length; step++) {
        int edge = step % times.length;
        int node = graph.heads()[edge];
        for (int next = graph.firstEdge()[node]; next < graph.firstEdge()[node + 1]; next++) {
          long time = times[edge] + graph.weights()[edge];
          if (time < times[next]) {
            times[next] =
                Math.min(times[next], time + (isOn(next, edge) ? turningMillis(edge) : 0));
          }
        }
      }
      int stop = stops[i];
      Arrays.setAll(times, edge -> isOn(edge, stop) ? times[edge] : NEVER);
    }
    return IntStream.range(0, times.length)
        .mapToLong(edge -> times[edge] + half(edge))
        .min()
        .orElseThrow();
  }

  private long half(int edge) {
    return Math.round(graph.weights()[edge] * 0.5);
  }

  /** Also checks that the pieces join up, and that they add up to the drives. */
  private Optional<Long> millis(List<Snap> stops, boolean straight) {
    return Itinerary.through(index, stops, _ -> straight ? Onward.STRAIGHT : Onward.AFRESH)
        .map(drives -> {
          assertThat(drives).hasSize(stops.size() - 1);
          List<Piece> pieces = Piece.of(index, drives);
          for (int i = 1; i < pieces.size(); i++) {
            Located start = pieces.get(i).from();
            assertThat(pieces.get(i - 1).to().metresTo(start.longitude(), start.latitude()))
                .isZero();
          }
          long millis = drives.stream().mapToLong(drive -> drive.route().time()).sum();
          assertThat(pieces.stream().mapToLong(Piece::millis).sum()).isEqualTo(millis);
          assertThat(Step.along(index.streets(), pieces)).flatMap(Step::pieces).isEqualTo(pieces);
          return millis;
        });
  }

  @Test
  void aCarThatGoesStraightOnTurnsRoundOnlyAtTurningPlacesAndTakesTheBestSuchWay() {
    int compared = 0;
    for (long seed = 0; seed < 60; seed++) {
      drawTown(seed);
      for (int trip = 0; trip < 20; trip++) {
        int[] stops = random.ints(random.nextInt(3, 6), 0, graph.edgeCount()).toArray();
        long expected = leastMillis(stops);
        Optional<Long> found = millis(Arrays.stream(stops).mapToObj(this::halfway).toList(), true);
        if (expected < NEVER) {
          assertThat(found).as("seed %d, trip %d", seed, trip).contains(expected);
          compared++;
        }
      }
    }
    assertThat(compared).isGreaterThan(400);
  }

  @Test
  void aCarThatMayTurnRoundTakesEachLegsOwnRouteAndReachesNoMore() {
    for (long seed = 100; seed < 140; seed++) {
      drawTown(seed);
      for (int trip = 0; trip < 30; trip++) {
        List<Snap> stops = new ArrayList<>();
        // Stops this close together often coincide.
        for (int edge : random.ints(4, 0, 12).toArray()) {
          stops.add(
              random.nextBoolean() ? halfway(edge) : Snap.node(graph.ids()[graph.tail(edge)]));
        }
        long[] legs =
            IntStream.range(1, 4)
                .mapToLong(i -> index.route(stops.get(i - 1), stops.get(i), false).time())
                .toArray();
        Optional<Long> sum =
            Optional.of(Arrays.stream(legs).sum())
                .filter(_ -> Arrays.stream(legs).allMatch(time -> time >= 0));
        assertThat(millis(stops, false)).isEqualTo(sum);
        assertThat(millis(stops, true).map(time -> time >= sum.orElseThrow()))
            .isEqualTo(sum.map(_ -> true));
      }
    }
  }
}
