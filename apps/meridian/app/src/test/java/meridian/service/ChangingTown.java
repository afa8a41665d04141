package meridian.service;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import meridian.graph.Earth;
import meridian.graph.EdgeList;
import meridian.graph.Graph;
import meridian.osm.MapText;
import meridian.service.FeedModel.Edge;

/** One edition of a grid of roads. Each lacks other roads, and has moved other nodes. */
final class ChangingTown {
  private static final int WIDTH = 20;
  static final int NODES = WIDTH * WIDTH;

  /** In millionths of a degree: far enough to change no length, most lengths, and the identity. */
  private static final int[] MOVES = {1, 30, 400, 9000};

  /** In one direction each. No edition lacks those that run east, so all have every node. */
  static final List<Edge> ROADS = allRoads();

  private final Set<Edge> edges = new HashSet<>();
  private final int[] east = new int[NODES];
  private final int[] north = new int[NODES];

  ChangingTown(Random random) {
    for (int i = 0; i < NODES; i++) {
      east[i] = i % WIDTH * 1000 + (random.nextInt(5) == 0 ? MOVES[random.nextInt(4)] : 0);
      north[i] = i / WIDTH * 1000;
    }
    for (Edge road : ROADS) {
      if (road.to() == road.from() + 1 || random.nextBoolean()) {
        edges.addAll(List.of(road, new Edge(road.to(), road.from())));
      }
    }
  }

  private static List<Edge> allRoads() {
    List<Edge> roads = new ArrayList<>();
    for (int id = 1; id <= NODES; id++) {
      if (id % WIDTH != 0) {
        roads.add(new Edge(id, id + 1));
      }
      if (id > WIDTH) {
        roads.add(new Edge(id, id - WIDTH));
      }
    }
    return List.copyOf(roads);
  }

  boolean has(Edge edge) {
    return edges.contains(edge);
  }

  double metres(Edge edge) {
    return Earth.metres(new Graph.Coordinates(east, north), edge.from() - 1, edge.to() - 1);
  }

  /** Whether both ends are within 500 metres of where another edition has them. */
  boolean keepsEnds(Edge edge, ChangingTown other) {
    return List.of(edge.from() - 1, edge.to() - 1).stream()
        .allMatch(i -> Earth.metres(east[i], north[i], other.east[i], other.north[i]) <= 500);
  }

  Graph asGraph() {
    var list = new EdgeList(edges.size());
    ROADS.stream().filter(this::has).forEach(it -> list.addBothWays(it.from() - 1, it.to() - 1, 7));
    return list.toGraph(NODES).withCoordinates(new Graph.Coordinates(east, north));
  }

  /** Its banned turns give many nodes copies. */
  Graph asMap(Random random, Path folder) {
    var map = new MapText();
    for (int i = 0; i < NODES; i++) {
      map.node(i + 1, east[i] / 1000.0, north[i] / 1000.0, "");
    }
    List<Edge> roads = ROADS.stream().filter(this::has).toList();
    roads.forEach(it -> map.way(wayOf(it), "highway=primary", it.from(), it.to()));
    for (Edge road : roads) {
      var onward = new Edge(road.to(), road.to() + 1);
      if (has(onward) && random.nextInt(4) == 0) {
        map.restriction(
            "restriction=no_left_turn",
            "from:w%d via:n%d to:w%d".formatted(wayOf(road), road.to(), wayOf(onward)));
      }
    }
    return map.read(folder);
  }

  private static int wayOf(Edge road) {
    return 1 + ROADS.indexOf(road);
  }
}
