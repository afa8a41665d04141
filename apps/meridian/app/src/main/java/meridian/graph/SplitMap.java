package meridian.graph;

import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import meridian.rules.Turnarounds;
import meridian.rules.Weights;

/**
 * A map as a car may drive it. Where the ways on from a node depend on how the car came there, the
 * node has a {@link Copy} for each case, and a segment becomes an edge from each copy that may take
 * it. Such a node's own vertex is only where trips end: free edges lead to it from its copies.
 *
 * @param graph its ids are labels, and do not ascend
 * @param firstVertex each node's own vertex, which its copies follow; last, the count of vertices
 */
public record SplitMap(Graph graph, int[] firstVertex) {
  /** The weight of the edge between two copies of a node by which a car has crossed a zone. */
  public static final int CROSSING = Weights.CROSSING;

  /** The weight of the edge between two copies that only {@link Turnarounds a closure} opens. */
  public static final int TURNAROUND = -1;

  /**
   * What it takes to turn round in a junction of a main road, so that only a far longer detour is
   * worse. It is the weight of the edge between two copies by which a car that has met a ban does
   * so.
   */
  public static final int GUARDED_TURN_MILLIS = 600_000;

  /** Whether the map has destination-only roads. This reads every label. */
  public boolean hasZones() {
    return hasZones(graph.ids());
  }

  static boolean hasZones(long[] labels) {
    return Arrays.stream(labels).anyMatch(label -> Copy.network(label) != Copy.MAIN_NETWORK);
  }

  public int start(int node) {
    return Math.min(firstVertex[node] + 1, firstVertex[node + 1] - 1);
  }

  public int end(int node) {
    return firstVertex[node];
  }

  /** The node's own vertex and its copies. */
  public int count(int node) {
    return firstVertex[node + 1] - firstVertex[node];
  }

  /** The copy at which a car goes on if the segment ahead of this one is closed, or -1. */
  public int turnaround(int vertex) {
    return headsOf(vertex, weight -> weight == TURNAROUND).findAny().orElse(-1);
  }

  /** The copy at which a car goes on once it has paid for turning round, or -1. */
  public int guardedTurn(int vertex) {
    return headsOf(vertex, weight -> weight == GUARDED_TURN_MILLIS)
        .filter(head -> Copy.id(graph.ids(), head) == Copy.id(graph.ids(), vertex))
        .findAny()
        .orElse(-1);
  }

  /** The id of the node ahead of a copy that has a {@link #turnaround}, if it may go there. */
  public OptionalLong ahead(int vertex) {
    int outside = headsOf(vertex, weight -> weight == CROSSING).findAny().orElse(vertex);
    return headsOf(outside, weight -> weight >= 0)
        .mapToLong(head -> Copy.id(graph.ids(), head))
        .filter(id -> id != Copy.id(graph.ids(), vertex))
        .findAny();
  }

  private IntStream headsOf(int vertex, IntPredicate hasWeight) {
    return IntStream.range(graph.firstEdge()[vertex], graph.firstEdge()[vertex + 1])
        .filter(edge -> hasWeight.test(graph.weights()[edge]))
        .map(edge -> graph.heads()[edge]);
  }

  /**
   * The edge by which a car at a vertex takes the segment to another node, or -1 if it may not. The
   * car leaves a zone first if it has to.
   */
  public int edge(int vertex, int node) {
    int afterCrossing = -1;
    for (int edge = graph.firstEdge()[vertex]; edge < graph.firstEdge()[vertex + 1]; edge++) {
      int head = graph.heads()[edge];
      if (graph.weights()[edge] == CROSSING) {
        afterCrossing = edge(head, node);
      } else if (head >= firstVertex[node] && head < firstVertex[node + 1]) {
        return edge;
      }
    }
    return afterCrossing;
  }
}
