package meridian.generate;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import meridian.graph.Graph;

/** The terrain of any graph that is held whole. */
final class GraphTerrain implements Terrain {
  final Roads roads;
  private final Graph graph;
  private final Districts towns;
  private final Districts regions;
  private final int[] motorways;
  private final int hub;

  GraphTerrain(Graph graph, Dice dice) {
    this.graph = graph;
    int vertices = graph.vertexCount();
    roads = new Roads(graph, dice);
    towns = new Districts(graph, roads, Terrain.townSize(vertices), dice);
    regions = new Districts(graph, roads, Terrain.regionSize(vertices), dice);
    motorways =
        IntStream.range(0, graph.edgeCount())
            .filter(e -> roads.kinds[e] == Roads.MOTORWAY)
            .toArray();
    hub =
        IntStream.range(0, vertices)
            .reduce(0, (most, v) -> graph.degree(v) > graph.degree(most) ? v : most);
  }

  @Override
  public int vertexCount() {
    return graph.vertexCount();
  }

  @Override
  public double place(Road road) {
    return (double) road.edge() / graph.edgeCount();
  }

  @Override
  public long minute() {
    return roads.minute;
  }

  @Override
  public long anywhere(Dice dice) {
    return graph.ids()[dice.below(graph.vertexCount())];
  }

  @Override
  public long busyVertex(Dice dice) {
    return graph.ids()[towns.busyVertex(dice)];
  }

  @Override
  public long inTownOf(long vertex, Dice dice) {
    return graph.ids()[towns.neighbourOf(graph.vertexOf(vertex), dice)];
  }

  @Override
  public long inRegionOf(long vertex, Dice dice) {
    return graph.ids()[regions.neighbourOf(graph.vertexOf(vertex), dice)];
  }

  @Override
  public Road atHub(Dice dice) {
    int out = graph.firstEdge()[hub] + dice.below(graph.degree(hub));
    int back = graph.edge(graph.heads()[out], hub);
    return back >= 0 && dice.chance(0.5) ? road(graph.heads()[out], back) : road(hub, out);
  }

  private Road road(int tail, int edge) {
    return new Road(
        edge, graph.ids()[tail], graph.ids()[graph.heads()[edge]], graph.weights()[edge]);
  }

  @Override
  public List<Road> stretch(Dice dice) {
    double share = dice.between(0, 1);
    int edge;
    if (share < MOTORWAY_SHARE && motorways.length > 0) {
      edge = motorways[dice.below(motorways.length)];
    } else {
      edge = share < MAIN_SHARE ? mainStreet(dice) : dice.below(graph.edgeCount());
    }
    byte kind = roads.kinds[edge];
    int from = graph.tail(edge);
    List<Road> stretch = new ArrayList<>();
    for (int left = 1 + dice.below(LONGEST_STRETCH); left > 0 && edge >= 0; left--) {
      stretch.add(road(from, edge));
      int at = graph.heads()[edge];
      edge = leaving(at, from, kind, dice);
      from = at;
    }
    return stretch;
  }

  private int mainStreet(Dice dice) {
    int town = towns.busyVertex(dice);
    for (int attempt = 0; attempt < 100; attempt++) {
      int edge = leaving(towns.neighbourOf(town, dice), -1, Roads.MAIN, dice);
      if (edge >= 0 && roads.kinds[edge] == Roads.MAIN) {
        return edge;
      }
    }
    return dice.below(graph.edgeCount());
  }

  private int leaving(int vertex, int cameFrom, byte kind, Dice dice) {
    return new Roads.Ways(graph.firstEdge(), graph.heads(), roads.kinds)
        .leaving(vertex, cameFrom, kind, dice);
  }
}
