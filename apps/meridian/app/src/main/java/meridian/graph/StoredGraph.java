package meridian.graph;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Graph} outside the heap, with any number of edges.
 *
 * @param firstArc longs, one more than there are vertices
 * @param arcs each edge as an {@link #arc}
 */
public record StoredGraph(
    SortedIds ids, Column firstArc, Column arcs, @Nullable Plane coordinates) {
  static StoredGraph of(Graph graph, Columns columns) {
    int count = graph.vertexCount();
    var ids = new SortedIds(columns.longs(count), count);
    Column first = columns.longs(count + 1L);
    Column arcs = columns.longs(graph.edgeCount());
    Graph.Coordinates at = graph.coordinates();
    Plane plane = at == null ? null : new Plane(columns, count);
    for (int v = 0; v < count; v++) {
      ids.values().setLong(v, graph.ids()[v]);
      first.setLong(v + 1L, graph.firstEdge()[v + 1]);
      if (at != null && plane != null) {
        plane.set(v, at.longitudes()[v], at.latitudes()[v]);
      }
    }
    for (int e = 0; e < graph.edgeCount(); e++) {
      arcs.setLong(e, arc(graph.heads()[e], graph.weights()[e]));
    }
    return new StoredGraph(ids, first, arcs, plane);
  }

  /**
   * Drops self-loops, and keeps the lightest of parallel edges.
   *
   * @param edges ints: each edge's tail, head and weight
   */
  static StoredGraph of(SortedIds ids, Column edges, long edgeCount, Columns columns) {
    Column first = columns.longs(ids.count() + 1L);
    for (long e = 0; e < edgeCount; e++) {
      first.addToLong(edges.intAt(3 * e), 1);
    }
    Column arcs = columns.longs(first.sumUpLongs(ids.count() + 1L));
    for (long e = 0; e < edgeCount; e++) {
      long place = first.addToLong(edges.intAt(3 * e), -1);
      arcs.setLong(place, arc(edges.intAt(3 * e + 1), edges.intAt(3 * e + 2)));
    }
    long kept = 0;
    for (int v = 0; v < ids.count(); v++) {
      long[] own = new long[Math.toIntExact(first.longAt(v + 1L) - first.longAt(v))];
      for (int i = 0; i < own.length; i++) {
        own[i] = arcs.longAt(first.longAt(v) + i);
      }
      first.setLong(v, kept);
      for (int i = 0, count = EdgeList.tidy(v, own, 0, own.length); i < count; i++) {
        arcs.setLong(kept++, own[i]);
      }
    }
    first.setLong(ids.count(), kept);
    return new StoredGraph(ids, first, arcs, null);
  }

  /** An edge's head in the high half, and its weight in the low. */
  public static long arc(int head, int weight) {
    return (long) head << 32 | weight;
  }

  public int vertexCount() {
    return ids.count();
  }

  public long edgeCount() {
    return first(vertexCount());
  }

  long first(int vertex) {
    return firstArc.longAt(vertex);
  }

  int degree(int vertex) {
    return (int) (first(vertex + 1) - first(vertex));
  }

  int head(long edge) {
    return (int) (arcs.longAt(edge) >>> 32);
  }

  int weight(long edge) {
    return (int) arcs.longAt(edge);
  }

  Graph toGraph() {
    Graph.requireHeap(vertexCount(), edgeCount());
    int count = vertexCount();
    return new Graph(
        ids.values().longs(0, count),
        IntStream.rangeClosed(0, count).map(v -> (int) first(v)).toArray(),
        IntStream.range(0, (int) edgeCount()).map(this::head).toArray(),
        IntStream.range(0, (int) edgeCount()).map(this::weight).toArray(),
        coordinates == null
            ? null
            : new Graph.Coordinates(
                coordinates.x().ints(0, count), coordinates.y().ints(0, count)));
  }
}
