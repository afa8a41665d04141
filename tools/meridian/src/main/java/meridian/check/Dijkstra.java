package meridian.check;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import meridian.graph.Copy;
import meridian.graph.Graph;
import meridian.graph.SplitMap;

/** The textbook search, which shares no code with the index that it is used to check. */
public final class Dijkstra {
  public static final long UNREACHED = Long.MAX_VALUE;

  /** A map's times hold this once for each zone that the route crosses. */
  static final long PER_CROSSING = 1L << 52;

  private static final int GUARDED_TURN = -2;

  private record Entry(long time, int vertex) implements Comparable<Entry> {
    @Override
    public int compareTo(Entry other) {
      return Long.compare(time, other.time);
    }
  }

  private final int[] firstArc;
  private final int[] ends;

  /**
   * Each arc's edge in the graph, -1 for one that is always free, {@link #GUARDED_TURN} or {@link
   * SplitMap#CROSSING}.
   */
  private final int[] edges;

  /** The arcs that are free while their edge is closed, and else absent. */
  private final BitSet turnarounds;

  private final long[] times;
  private final int[] parents;
  private final IntArrayList reached = new IntArrayList();

  private Dijkstra(int[] firstArc, int[] ends, int[] edges, BitSet turnarounds) {
    this.turnarounds = turnarounds;
    this.firstArc = firstArc;
    this.ends = ends;
    this.edges = edges;
    times = new long[firstArc.length - 1];
    parents = new int[times.length];
    Arrays.fill(times, UNREACHED);
  }

  public static Dijkstra forward(Graph graph) {
    return new Dijkstra(
        graph.firstEdge(),
        graph.heads(),
        IntStream.range(0, graph.edgeCount()).toArray(),
        new BitSet());
  }

  /** Searches against the edges, and so finds times to its start. */
  public static Dijkstra backward(Graph graph) {
    int[] first = new int[graph.vertexCount() + 1];
    for (int head : graph.heads()) {
      first[head]++;
    }
    Arrays.parallelPrefix(first, Integer::sum);
    int[] ends = new int[graph.edgeCount()];
    int[] edges = new int[graph.edgeCount()];
    for (int v = 0; v < graph.vertexCount(); v++) {
      for (int e = graph.firstEdge()[v]; e < graph.firstEdge()[v + 1]; e++) {
        int arc = --first[graph.heads()[e]];
        ends[arc] = v;
        edges[arc] = e;
      }
    }
    return new Dijkstra(first, ends, edges, new BitSet());
  }

  /** The same over the vertices of a split map, with the weights of the map's own segments. */
  public static Dijkstra backward(Graph map, SplitMap split) {
    Graph drivable = split.graph();
    Dijkstra search = backward(drivable);
    IntUnaryOperator node = vertex -> map.vertexOf(Copy.id(drivable.ids(), vertex));
    for (int arc = 0; arc < search.edges.length; arc++) {
      int tail = search.ends[arc];
      int weight = drivable.weights()[search.edges[arc]];
      int to = node.applyAsInt(drivable.heads()[search.edges[arc]]);
      if (weight == SplitMap.TURNAROUND) {
        search.turnarounds.set(arc);
        to = split.ahead(tail).stream().mapToInt(map::vertexOf).findAny().orElse(to);
      }
      int from = node.applyAsInt(tail);
      search.edges[arc] =
          weight == SplitMap.CROSSING
              ? weight
              : from == to && weight > 0 ? GUARDED_TURN : map.edge(from, to);
    }
    return search;
  }

  /** The same search for another thread. */
  public Dijkstra fork() {
    return new Dijkstra(firstArc, ends, edges, turnarounds);
  }

  /**
   * Visits vertices in order of time until one is a goal, and returns it, or -1.
   *
   * @param weights each edge's weight, negative if it is closed
   */
  public int search(int start, int[] weights, IntPredicate goal) {
    return search(Map.of(start, 0L), weights, _ -> true, goal);
  }

  /** The same from several vertices, each with its time, over only the times that pass a test. */
  int search(Map<Integer, Long> starts, int[] weights, LongPredicate isWanted, IntPredicate goal) {
    for (int i = 0; i < reached.size(); i++) {
      times[reached.get(i)] = UNREACHED;
    }
    reached.elementsCount = 0;
    var queue = new PriorityQueue<Entry>();
    starts.forEach((start, time) -> reach(start, time, -1, queue));
    while (!queue.isEmpty()) {
      Entry next = queue.remove();
      int vertex = next.vertex();
      if (next.time() > times[vertex]) {
        continue;
      }
      if (goal.test(vertex)) {
        return vertex;
      }
      for (int arc = firstArc[vertex]; arc < firstArc[vertex + 1]; arc++) {
        int edge = edges[arc];
        long weight = edge >= 0 ? weights[edge] : withinNode(edge);
        if (turnarounds.get(arc)) {
          weight = weight < 0 ? 0 : -1;
        }
        long time = next.time() + weight;
        if (weight >= 0 && time < times[ends[arc]] && isWanted.test(time)) {
          reach(ends[arc], time, vertex, queue);
        }
      }
    }
    return -1;
  }

  private static long withinNode(int kind) {
    return switch (kind) {
      case SplitMap.CROSSING -> PER_CROSSING;
      case GUARDED_TURN -> SplitMap.GUARDED_TURN_MILLIS;
      default -> 0;
    };
  }

  private void reach(int vertex, long time, int parent, PriorityQueue<Entry> queue) {
    if (times[vertex] == UNREACHED) {
      reached.add(vertex);
    }
    times[vertex] = time;
    parents[vertex] = parent;
    queue.add(new Entry(time, vertex));
  }

  /** The last search's time for a vertex, which is final if it was visited. */
  public long time(int vertex) {
    return times[vertex];
  }

  /** The vertices from the last search's start to a visited one. */
  public int[] pathTo(int vertex) {
    int[] back = IntStream.iterate(vertex, v -> v >= 0, v -> parents[v]).toArray();
    return IntStream.range(0, back.length).map(i -> back[back.length - 1 - i]).toArray();
  }
}
