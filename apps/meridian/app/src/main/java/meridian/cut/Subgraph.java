package meridian.cut;

import com.carrotsearch.hppc.IntArrayDeque;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import meridian.graph.Graph;

/**
 * An undirected subgraph with its own compact numbers, so that work on it stays in the cache.
 *
 * @param vertices each vertex's number in the whole graph
 * @param x longitudes, or empty
 * @param y latitudes, or empty
 * @param stations without coordinates, 1 for each end of an unusually long edge; otherwise empty
 */
record Subgraph(int[] vertices, int[] first, int[] neighbours, int[] x, int[] y, int[] stations) {
  /** One edge in this many counts as unusually long. */
  private static final int LONG_EDGE_RARITY = 500;

  /** The whole graph; a hub has at least {@code hubDegree} edges. */
  static Subgraph of(Graph graph, int hubDegree) {
    int size = graph.vertexCount();
    boolean[] oneWay = new boolean[graph.edgeCount()];
    IntStream.range(0, size)
        .parallel()
        .forEach(v -> {
          for (int e = graph.firstEdge()[v]; e < graph.firstEdge()[v + 1]; e++) {
            oneWay[e] = graph.edge(graph.heads()[e], v) < 0;
          }
        });
    int[] first = new int[size + 1];
    Arrays.setAll(first, v -> v < size ? graph.degree(v) : 0);
    for (int e = 0; e < oneWay.length; e++) {
      if (oneWay[e]) {
        first[graph.heads()[e]]++;
      }
    }
    Arrays.parallelPrefix(first, Math::addExact);
    int[] neighbours = new int[first[size]];
    for (int v = 0; v < size; v++) {
      for (int e = graph.firstEdge()[v]; e < graph.firstEdge()[v + 1]; e++) {
        neighbours[--first[v]] = graph.heads()[e];
        if (oneWay[e]) {
          neighbours[--first[graph.heads()[e]]] = v;
        }
      }
    }
    Graph.Coordinates at = graph.coordinates();
    return new Subgraph(
        IntStream.range(0, size).toArray(),
        first,
        neighbours,
        at == null ? new int[0] : at.longitudes(),
        at == null ? new int[0] : at.latitudes(),
        at == null ? stations(graph, v -> first[v + 1] - first[v] >= hubDegree) : new int[0]);
  }

  private static int[] stations(Graph graph, IntPredicate isHub) {
    int[] longest = new int[graph.vertexCount()];
    for (int v = 0; v < longest.length; v++) {
      for (int e = graph.firstEdge()[v]; e < graph.firstEdge()[v + 1]; e++) {
        int head = graph.heads()[e];
        if (!isHub.test(v) && !isHub.test(head)) {
          longest[v] = Math.max(longest[v], graph.weights()[e]);
          longest[head] = Math.max(longest[head], graph.weights()[e]);
        }
      }
    }
    int[] sorted = longest.clone();
    Arrays.parallelSort(sorted);
    int usual =
        sorted.length == 0 ? 0 : sorted[sorted.length - 1 - sorted.length / LONG_EDGE_RARITY];
    return Arrays.stream(longest).map(weight -> weight > usual ? 1 : 0).toArray();
  }

  int size() {
    return vertices.length;
  }

  int degree(int vertex) {
    return first[vertex + 1] - first[vertex];
  }

  boolean hasCoordinates() {
    return x.length > 0;
  }

  /** The subgraph of some vertices, numbered in the order given. */
  Subgraph keep(int[] members) {
    int[] numbers = new int[size()];
    Arrays.fill(numbers, -1);
    int room = 0;
    for (int i = 0; i < members.length; i++) {
      numbers[members[i]] = i;
      room += degree(members[i]);
    }
    int[] keptFirst = new int[members.length + 1];
    int[] kept = new int[room];
    int count = 0;
    for (int i = 0; i < members.length; i++) {
      for (int e = first[members[i]]; e < first[members[i] + 1]; e++) {
        int number = numbers[neighbours[e]];
        if (number >= 0) {
          kept[count++] = number;
        }
      }
      keptFirst[i + 1] = count;
    }
    return new Subgraph(
        pick(vertices, members),
        keptFirst,
        kept,
        pick(x, members),
        pick(y, members),
        pick(stations, members));
  }

  /** The whole graph's numbers for some vertices. */
  int[] outside(int[] members) {
    return pick(vertices, members);
  }

  private static int[] pick(int[] values, int[] members) {
    int[] picked = new int[values.length == 0 ? 0 : members.length];
    for (int i = 0; i < picked.length; i++) {
      picked[i] = values[members[i]];
    }
    return picked;
  }

  /**
   * Visits, breadth first, the vertices connected to {@code start} whose {@code hops} are still 0.
   * It gives them their distance plus one, and appends them to the queue from {@code end} on. An
   * edge between stations is a last resort, or railways would make distant places seem close.
   *
   * @return the new end of the queue
   */
  int flood(int start, int[] hops, int[] queue, int end) {
    IntArrayDeque deferred = new IntArrayDeque();
    deferred.addLast(start, 1);
    while (!deferred.isEmpty()) {
      int entry = deferred.removeFirst();
      int distance = deferred.removeFirst();
      if (hops[entry] != 0) {
        continue;
      }
      int next = end;
      queue[end++] = entry;
      hops[entry] = distance;
      while (next < end) {
        int vertex = queue[next++];
        boolean station = stations.length > 0 && stations[vertex] == 1;
        for (int e = first[vertex]; e < first[vertex + 1]; e++) {
          int neighbour = neighbours[e];
          if (station && stations[neighbour] == 1) {
            deferred.addLast(neighbour, hops[vertex] + 1);
          } else if (hops[neighbour] == 0) {
            hops[neighbour] = hops[vertex] + 1;
            queue[end++] = neighbour;
          }
        }
      }
    }
    return end;
  }
}
