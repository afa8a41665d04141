package meridian.graph;

import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * A graph outside the heap, with its vertices in a {@link SpatialOrder}. A vertex's edges are in
 * the order of their heads' ids, with no parallel edges and no self-loops.
 *
 * @param firstArc longs, one more than there are vertices
 * @param arcs each edge as a {@link StoredGraph#arc}
 */
public record SpatialGraph(SpatialOrder order, Column firstArc, Column arcs) implements Links {
  static SpatialGraph of(StoredGraph graph, int blockSize, Columns columns) {
    Plane given = graph.coordinates() == null ? Bearings.of(graph, columns) : graph.coordinates();
    var order = new SpatialOrder(graph.ids(), given, blockSize, columns);
    Column firstArc = columns.longs(order.count() + 1L);
    for (int v = 0; v < order.count(); v++) {
      firstArc.setLong(v + 1L, firstArc.longAt(v) + graph.degree(order.rank(v)));
    }
    var copy = new SpatialGraph(order, firstArc, columns.longs(graph.edgeCount()));
    order.everyVertex().forEach(v -> copy.copyEdges(graph, v));
    return copy;
  }

  private void copyEdges(StoredGraph graph, int vertex) {
    long from = graph.first(order.rank(vertex));
    for (long to = first(vertex); to < first(vertex + 1); to++, from++) {
      arcs.setLong(to, StoredGraph.arc(order.vertexAt(graph.head(from)), graph.weight(from)));
    }
  }

  @Override
  public int vertexCount() {
    return order.count();
  }

  public long edgeCount() {
    return first(vertexCount());
  }

  @Override
  public long first(int vertex) {
    return firstArc.longAt(vertex);
  }

  public int degree(int vertex) {
    return (int) (first(vertex + 1) - first(vertex));
  }

  @Override
  public int head(long edge) {
    return (int) (arcs.longAt(edge) >>> 32);
  }

  public int weight(long edge) {
    return (int) arcs.longAt(edge);
  }

  /** The edge between two vertices, or -1. */
  public long edge(int tail, int head) {
    int rank = order.rank(head);
    long end = first(tail + 1);
    long edge = firstWhere(first(tail), end, one -> order.rank(head(one)) >= rank);
    return edge < end && head(edge) == head ? edge : -1;
  }

  /** The vertex that an edge leaves. */
  public int tail(long edge) {
    return (int) firstWhere(0, vertexCount(), vertex -> firstArc.longAt(vertex + 1) > edge);
  }

  /** A binary search, which gives {@code to} if nothing passes. */
  private static long firstWhere(long from, long to, LongPredicate test) {
    while (from < to) {
      long middle = (from + to) >>> 1;
      if (test.test(middle)) {
        to = middle;
      } else {
        from = middle + 1;
      }
    }
    return from;
  }

  Block block(int index) {
    int first = order.starts()[index];
    int size = order.starts()[index + 1] - first;
    long base = first(first);
    int[] firstEdge = new int[size + 1];
    Arrays.setAll(firstEdge, i -> Math.toIntExact(first(first + i) - base));
    long[] own = arcs.longs(base, firstEdge[size]);
    int[] heads = new int[own.length];
    int[] weights = new int[own.length];
    for (int e = 0; e < own.length; e++) {
      heads[e] = (int) (own[e] >>> 32);
      weights[e] = (int) own[e];
    }
    long[] ids = new long[size];
    Arrays.setAll(ids, i -> order.id(first + i));
    int[] x = order.plane().x().ints(first, size);
    return new Block(first, ids, x, order.plane().y().ints(first, size), firstEdge, heads, weights);
  }
}
