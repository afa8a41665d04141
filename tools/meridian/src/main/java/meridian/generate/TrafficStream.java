package meridian.generate;

import com.carrotsearch.hppc.IntArrayList;
import meridian.graph.Graph;
import meridian.graph.TrafficRow;

/**
 * Endless updates in stretches of 1 to 16 edges: 15% on motorways, 70% on the main streets of towns
 * (busy ones likeliest), the rest anywhere. A quarter fall on the 10,000 busiest edges.
 */
public final class TrafficStream {
  /** A row, and the number of its edge in the graph. */
  public record Update(int edge, TrafficRow row) {}

  private static final int LONGEST_STRETCH = 16;

  private final Workload workload;
  private final Graph graph;
  private final Dice dice;
  private final IntArrayList stretch = new IntArrayList();
  private int taken;
  private int tail;

  TrafficStream(Workload workload, Dice dice) {
    this.workload = workload;
    this.graph = workload.graph;
    this.dice = dice;
  }

  public Update next() {
    if (taken == stretch.size()) {
      if (dice.chance(0.25)) {
        stretch.clear();
        stretch.add(workload.busiest.get(dice.below(workload.busiest.size())));
      } else {
        drawStretch(stretch);
      }
      taken = 0;
      tail = graph.tail(stretch.get(0));
    }
    int edge = stretch.get(taken++);
    Update update = update(tail, edge);
    tail = graph.heads()[edge];
    return update;
  }

  /** An update of an edge into or out of the vertex that has the most. */
  public Update nextAtHub() {
    int hub = workload.hub;
    int out = graph.firstEdge()[hub] + dice.below(graph.degree(hub));
    int back = graph.edge(graph.heads()[out], hub);
    return back >= 0 && dice.chance(0.5) ? update(graph.heads()[out], back) : update(hub, out);
  }

  private Update update(int from, int edge) {
    double factor = dice.chance(0.03) ? dice.between(3.5, 10) : dice.between(0.9, 3.5);
    int weight =
        dice.chance(1 / 500.0)
            ? TrafficRow.CLOSED
            : (int) Math.min(Integer.MAX_VALUE, Math.round(graph.weights()[edge] * factor));
    return new Update(
        edge, new TrafficRow(graph.ids()[from], graph.ids()[graph.heads()[edge]], weight));
  }

  void drawStretch(IntArrayList edges) {
    double share = dice.between(0, 1);
    int edge;
    if (share < 0.15 && workload.motorways.length > 0) {
      edge = workload.motorways[dice.below(workload.motorways.length)];
    } else {
      edge = share < 0.85 ? mainStreet() : dice.below(graph.edgeCount());
    }
    byte kind = workload.roads.kinds[edge];
    int from = graph.tail(edge);
    edges.clear();
    for (int left = 1 + dice.below(LONGEST_STRETCH); left > 0 && edge >= 0; left--) {
      edges.add(edge);
      int at = graph.heads()[edge];
      edge = leaving(at, from, kind);
      from = at;
    }
  }

  private int mainStreet() {
    int town = workload.towns.busyVertex(dice);
    for (int attempt = 0; attempt < 100; attempt++) {
      int edge = leaving(workload.towns.neighbourOf(town, dice), -1, Roads.MAIN);
      if (edge >= 0 && workload.roads.kinds[edge] == Roads.MAIN) {
        return edge;
      }
    }
    return dice.below(graph.edgeCount());
  }

  /** An edge onward that does not turn back, of this kind if there is one; -1 at a dead end. */
  private int leaving(int vertex, int cameFrom, byte kind) {
    int degree = graph.degree(vertex);
    int start = degree == 0 ? 0 : dice.below(degree);
    int other = -1;
    for (int i = 0; i < Math.min(degree, 8); i++) {
      int edge = graph.firstEdge()[vertex] + (start + i) % degree;
      if (graph.heads()[edge] != cameFrom) {
        if (workload.roads.kinds[edge] == kind) {
          return edge;
        }
        other = workload.roads.kinds[edge] == Roads.TRANSIT ? other : edge;
      }
    }
    return other;
  }
}
