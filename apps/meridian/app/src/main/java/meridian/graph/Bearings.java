package meridian.graph;

import com.carrotsearch.hppc.IntArrayDeque;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Estimates where the vertices of a graph without coordinates lie, from how many edges away they
 * are from four remote ones. A wrong estimate makes a cut wider, and never makes it leak.
 */
final class Bearings {
  /** One edge in this many counts as unusually long. */
  private static final int LONG_EDGE_RARITY = 100;

  private static final int SAMPLES = 20_000;

  private final StoredGraph graph;
  private final Columns columns;
  private final Column queue;
  private final int longestUsualEdge;

  private Bearings(StoredGraph graph, Columns columns) {
    this.graph = graph;
    this.columns = columns;
    queue = columns.ints(graph.vertexCount());
    int samples = (int) Math.min(SAMPLES, graph.edgeCount());
    longestUsualEdge =
        new SplittableRandom(0)
            .longs(samples, 0, Math.max(1, graph.edgeCount()))
            .mapToInt(graph::weight)
            .sorted()
            .skip(samples - samples / LONG_EDGE_RARITY)
            .findFirst()
            .orElse(Integer.MAX_VALUE);
  }

  static Plane of(StoredGraph graph, Columns columns) {
    var plane = new Plane(columns, graph.vertexCount());
    if (graph.vertexCount() > 0) {
      new Bearings(graph, columns).fill(plane);
    }
    return plane;
  }

  private void fill(Plane plane) {
    Column start = hops(greatest(v -> isHub(v) ? 0 : graph.degree(v)));
    Column a = hops(greatest(start::intAt));
    Column b = hops(greatest(a::intAt));
    Column c = hops(greatest(v -> Math.min(a.intAt(v), b.intAt(v))));
    Column d = hops(greatest(v -> c.intAt(v) + Math.min(a.intAt(v), b.intAt(v))));
    IntStream.range(0, graph.vertexCount())
        .parallel()
        .forEach(v -> plane.set(v, a.intAt(v) - b.intAt(v), c.intAt(v) - d.intAt(v)));
  }

  /** Among the vertices from which two edges lead on, since a search must get away from it. */
  private int greatest(IntUnaryOperator value) {
    int best = 0;
    for (int v = 0, most = Integer.MIN_VALUE; v < graph.vertexCount(); v++) {
      if (value.applyAsInt(v) > most && graph.degree(v) > 1) {
        most = value.applyAsInt(v);
        best = v;
      }
    }
    return best;
  }

  private boolean isHub(int vertex) {
    return graph.degree(vertex) >= Graph.HUB_DEGREE;
  }

  /**
   * Breadth first, with hubs and long edges as a last resort, or railways would make distant places
   * seem close. What cannot be reached is searched from its own first vertex.
   */
  private Column hops(int from) {
    Column hops = columns.ints(graph.vertexCount());
    var entries = new IntArrayDeque();
    entries.addLast(from, 1);
    for (int unreached = 0; unreached < graph.vertexCount(); ) {
      if (!entries.isEmpty()) {
        flood(entries.removeFirst(), entries.removeFirst(), hops, entries);
      } else if (hops.intAt(unreached) == 0) {
        entries.addLast(unreached, 1);
      } else {
        unreached++;
      }
    }
    return hops;
  }

  private void flood(int entry, int distance, Column hops, IntArrayDeque deferred) {
    if (hops.intAt(entry) != 0) {
      return;
    }
    hops.setInt(entry, distance);
    queue.setInt(0, entry);
    for (int next = 0, end = 1; next < end; next++) {
      int vertex = queue.intAt(next);
      for (long e = graph.first(vertex); e < graph.first(vertex + 1); e++) {
        int head = graph.head(e);
        if (hops.intAt(head) != 0) {
          continue;
        }
        if (graph.weight(e) > longestUsualEdge || isHub(vertex)) {
          deferred.addLast(head, hops.intAt(vertex) + 1);
        } else {
          hops.setInt(head, hops.intAt(vertex) + 1);
          queue.setInt(end++, head);
        }
      }
    }
  }
}
