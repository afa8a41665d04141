package meridian.index.position;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import meridian.graph.Earth;
import meridian.graph.Graph;
import meridian.index.Interpreter;
import meridian.index.RoadIndex;
import meridian.index.Route;
import meridian.index.build.CellTree;
import meridian.osm.MapText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapperTest {
  private static final int SIDE = 24;
  private static final RoadFilter EAST = RoadFilter.heading(90, 20);
  private static final RoadFilter WEST = RoadFilter.heading(270, 20);

  @TempDir Path folder;

  private static RoadIndex load(Graph graph) {
    var space = new Interpreter();
    space.load(graph, List.of(), new CellTree.Sizes(48, 3, 1000));
    return new RoadIndex(space);
  }

  /** The towns lie at the equator, far to the north, and across the 180th meridian. */
  @ParameterizedTest
  @CsvSource({"0, 0", "15000, 78000", "179988, -17000"})
  void findsWhatALookAtEverySegmentFinds(int west, int south) {
    var random = new SplittableRandom(west);
    Graph graph = town(west, south, random);
    RoadIndex index = load(graph);
    for (int i = 0; i < 300; i++) {
      int reach = i % 10 == 0 ? 170_000_000 : i % 10 == 1 ? 100_000 : 1000;
      int x = (int) Earth.shortWay(west * 1000.0 + random.nextInt(-reach, SIDE * 1000 + reach));
      int y =
          Math.clamp(
              south * 1000L + random.nextInt(-reach, SIDE * 1000 + reach), -90_000_000, 90_000_000);
      int most = 1 + random.nextInt(6);
      double radius = i % 3 == 0 ? 80 : Double.POSITIVE_INFINITY;
      RoadFilter filter = i % 2 == 0 ? RoadFilter.ANY : RoadFilter.heading(random.nextInt(360), 30);
      assertThat(index.nearest(x, y, most, radius, filter))
          .usingRecursiveFieldByFieldElementComparatorIgnoringFields("connected", "direction")
          .isEqualTo(
              all(graph, x, y, filter).stream()
                  .filter(s -> s.metres() <= radius)
                  .limit(most)
                  .toList());
    }
  }

  private Graph town(int west, int south, SplittableRandom random) {
    var map = new MapText();
    for (int node = 0; node < SIDE * SIDE; node++) {
      double east = Earth.shortWay((west + node % SIDE + random.nextDouble(0.8)) * 1000) / 1000;
      map.node(node, east, south + Math.floorDiv(node, SIDE) + random.nextDouble(0.8), "");
      int far = random.nextInt(100) == 0 ? node / 2 : -1;
      int[] others = {node % SIDE == 0 ? -1 : node - 1, node - SIDE, far};
      for (int i = 0; i < others.length; i++) {
        if (others[i] >= 0 && random.nextInt(4) > 0) {
          String oneWay = random.nextInt(4) == 0 ? "yes" : "no";
          map.way(3L * node + i, "highway=road,oneway=" + oneWay, node, others[i]);
        }
      }
    }
    return map.read(folder);
  }

  private static List<Snap> all(Graph graph, int x, int y, RoadFilter filter) {
    return IntStream.range(0, graph.edgeCount())
        .mapToObj(edge -> List.of(spot(graph, graph.tail(edge)), spot(graph, graph.heads()[edge])))
        .filter(ends -> filter.admits(0, 0, ends.getFirst(), ends.getLast()))
        .map(ends -> new Projection(x, y).onto(ends.getFirst(), ends.getLast()))
        .distinct()
        .sorted(
            Comparator.comparingDouble(Snap::metres)
                .thenComparingLong(Snap::from)
                .thenComparingLong(Snap::to))
        .toList();
  }

  private static Located spot(Graph graph, int v) {
    return new Located(
        graph.ids()[v], graph.coordinates().longitudes()[v], graph.coordinates().latitudes()[v]);
  }

  @Test
  void aTripKeepsToTheHeadingAtEachEnd() {
    var map = new MapText();
    IntStream.rangeClosed(1, 5).forEach(id -> map.node(id, id, 0, ""));
    RoadIndex index = load(map.way(1, "highway=road", 1, 2, 3, 4, 5).read(folder));
    assertThat(path(index, 2500, EAST, 3500, EAST)).containsExactly(2, 3, 4);
    assertThat(path(index, 2500, WEST, 3500, EAST)).containsExactly(3, 2, 1, 2, 3, 4);
    assertThat(path(index, 2500, EAST, 3500, WEST)).containsExactly(2, 3, 4, 5, 4, 3);
    assertThat(path(index, 2600, EAST, 2400, EAST)).containsExactly(2, 3, 4, 5, 4, 3, 2, 1, 2, 3);
    assertThat(path(index, 1000, EAST, 5000, EAST)).containsExactly(1, 2, 3, 4, 5);
    assertThat(index.tripEnd(2500, 0, Snap.End.START, 1000, RoadFilter.heading(0, 45))).isEmpty();
    assertThat(index.tripEnd(2500, 1000, Snap.End.START, 100, EAST)).isEmpty();
  }

  private static long[] path(RoadIndex index, int x, RoadFilter out, int toX, RoadFilter in) {
    Snap from = index.tripEnd(x, 0, Snap.End.START, 50, out).orElseThrow().nearest();
    Snap to = index.tripEnd(toX, 0, Snap.End.FINISH, 50, in).orElseThrow().nearest();
    Route route = index.route(from, to, true);
    assertThat(index.table(List.of(from), List.of(to))[0][0]).isEqualTo(route.time());
    assertThat(index.line(route, from, to).orElseThrow().longitudes()).startsWith(x).endsWith(toX);
    return route.path();
  }
}
