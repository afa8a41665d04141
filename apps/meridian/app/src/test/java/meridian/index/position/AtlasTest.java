package meridian.index.position;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import meridian.generate.Country;
import meridian.graph.Graph;
import meridian.graph.TrafficRow;
import meridian.index.Interpreter;
import meridian.index.NotLoadedException;
import meridian.index.Road;
import meridian.index.RoadIndex;
import meridian.index.build.CellTree;
import org.junit.jupiter.api.Test;

class AtlasTest {
  private final Graph graph = Country.generate(30_000, 5);
  private final Interpreter space = new Interpreter();

  private RoadIndex load(Graph loaded) {
    space.load(loaded, List.of(), CellTree.Sizes.USUAL);
    return new RoadIndex(space);
  }

  private Located spot(int v) {
    return new Located(
        graph.ids()[v], graph.coordinates().longitudes()[v], graph.coordinates().latitudes()[v]);
  }

  @Test
  void findsTheNearestVertexFromInsideTheMapAndFromFarOutside() {
    RoadIndex index = load(graph);
    Box map = index.bounds().orElseThrow();
    var random = new SplittableRandom(1);
    for (int i = 0; i < 200; i++) {
      int x =
          i % 4 == 0
              ? random.nextInt(-180_000_000, 180_000_000)
              : random.nextInt(map.west(), map.east());
      int y =
          i % 4 == 0
              ? random.nextInt(-90_000_000, 90_000_000)
              : random.nextInt(map.south(), map.north());
      double least =
          IntStream.range(0, graph.vertexCount())
              .mapToDouble(v -> spot(v).metresTo(x, y))
              .min()
              .orElseThrow();
      assertThat(index.nearest(x, y).orElseThrow().metresTo(x, y)).isEqualTo(least);
    }
  }

  @Test
  void aBoxShowsEveryRoadWithinItOrElseTheFastest() {
    RoadIndex index = load(graph);
    Box map = index.bounds().orElseThrow();
    Box west = new Box(map.west(), map.south(), (map.west() + map.east()) / 2, map.north());
    List<Road> within = new ArrayList<>();
    for (int edge = 0; edge < graph.edgeCount(); edge++) {
      int weight = graph.weights()[edge];
      Road road = new Road(spot(graph.tail(edge)), spot(graph.heads()[edge]), weight, weight);
      if (west.contains(road.from()) && west.contains(road.to())) {
        within.add(road);
      }
    }
    List<Road> all = index.roads(west, graph.edgeCount());
    assertThat(new HashSet<>(all).containsAll(within)).isTrue();
    assertThat(all).allMatch(road -> west.contains(road.from()) || west.contains(road.to()));
    assertThat(index.roads(west, 50).stream().map(AtlasTest::speed))
        .isEqualTo(all.stream().limit(50).map(AtlasTest::speed).toList());
  }

  @Test
  void aSmallBoxShowsEachEdgeThatCrossesItEvenAnAddedOne() {
    RoadIndex index = load(graph);
    var added = new TrafficRow(graph.ids()[0], graph.ids()[graph.vertexCount() / 2], 8);
    index.traffic(List.of(added)).tuples().forEach(space::write);
    space.runInStages();
    List<Road> roads = new ArrayList<>(List.of(index.road(added.from(), added.to()).orElseThrow()));
    for (int edge = 0; edge < graph.edgeCount(); edge += 7) {
      int weight = graph.weights()[edge];
      roads.add(new Road(spot(graph.tail(edge)), spot(graph.heads()[edge]), weight, weight));
    }
    for (Road road : roads) {
      int x = (road.from().longitude() + road.to().longitude()) / 2;
      int y = (road.from().latitude() + road.to().latitude()) / 2;
      assertThat(index.roads(new Box(x - 2, y - 2, x + 2, y + 2), 100)).contains(road);
    }
  }

  @Test
  void aBoxTouchesALineThatCrossesItButNotOneThatPassesItsCorner() {
    Box box = new Box(0, 0, 10, 10);
    assertThat(box.touches(new Located(1, -5, 5), new Located(2, 15, 6))).isTrue();
    assertThat(box.touches(new Located(1, 0, 20), new Located(2, 20, 0))).isTrue();
    assertThat(box.touches(new Located(1, 0, 21), new Located(2, 21, 0))).isFalse();
    assertThat(box.touches(new Located(1, 11, 5), new Located(2, 15, 5))).isFalse();
  }

  private static float speed(Road road) {
    return Atlas.speed(
        road.from().metresTo(road.to().longitude(), road.to().latitude()), road.loaded());
  }

  @Test
  void aRoadShowsItsWeightNowBesideTheLoadedOne() {
    RoadIndex index = load(graph);
    Located from = spot(graph.tail(9));
    Located to = spot(graph.heads()[9]);
    Located far = spot(graph.vertexCount() / 2);
    assertThat(index.road(from.id(), far.id())).isEmpty();
    var rows =
        List.of(
            new TrafficRow(from.id(), to.id(), TrafficRow.CLOSED),
            new TrafficRow(from.id(), far.id(), 8));
    index.traffic(rows).tuples().forEach(space::write);
    space.runInStages();
    assertThat(index.road(from.id(), to.id())).contains(new Road(from, to, -1, graph.weights()[9]));
    assertThat(index.road(from.id(), far.id())).contains(new Road(from, far, 8, -1));
    assertThat(index.road(far.id(), from.id())).isEmpty();
  }

  @Test
  void thereIsNoMapWithoutCoordinatesAndNoAnswerWithoutAGraph() {
    assertThatThrownBy(() -> new RoadIndex(space)).isInstanceOf(NotLoadedException.class);
    RoadIndex index = load(graph.withCoordinates(null));
    assertThat(index.bounds()).isEmpty();
    assertThat(index.nearest(0, 0)).isEmpty();
    assertThatThrownBy(() -> index.route(1, graph.vertexCount() + 1L, false))
        .hasMessage("unknown vertex " + (graph.vertexCount() + 1));
    assertThatThrownBy(() -> index.route("nobody", 1, false)).hasMessage("unknown origin nobody");
  }
}
