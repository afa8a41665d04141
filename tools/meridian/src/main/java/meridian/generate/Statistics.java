package meridian.generate;

import com.carrotsearch.hppc.IntArrayList;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import meridian.check.Dijkstra;
import meridian.graph.Earth;
import meridian.graph.EdgeList;
import meridian.graph.Graph;

/** The properties of a graph that decide how hard it is to keep routes in it fresh. */
public final class Statistics {
  private static final int SAMPLED_TRIPS = 200;
  private static final int MIN_CUT_VERTICES = 181;

  private final Graph graph;
  private final Roads roads;
  private final Dice dice = new Dice(1);
  private final PrintWriter out;

  /**
   * The roads without their directions, and without hubs, whose removal is any cut's first step.
   */
  private final Graph undirected;

  private final Map<Integer, ConcurrentLinkedQueue<Integer>> cutsBySize =
      new ConcurrentSkipListMap<>();

  private Statistics(Graph graph, PrintWriter out) {
    this.graph = graph;
    this.out = out;
    roads = new Roads(graph, dice);
    var both = new EdgeList(graph.edgeCount());
    for (int v = 0; v < graph.vertexCount(); v++) {
      for (int e = graph.firstEdge()[v]; e < graph.firstEdge()[v + 1]; e++) {
        if (Math.max(graph.degree(v), graph.degree(graph.heads()[e])) <= 100) {
          both.addBothWays(v, graph.heads()[e], 0);
        }
      }
    }
    undirected = both.toGraph(graph.vertexCount());
  }

  public static void print(Graph graph, PrintWriter out) {
    var statistics = new Statistics(graph, out);
    statistics.printCounts();
    statistics.printTrips();
    Graph.Coordinates at = graph.coordinates();
    if (at != null) {
      statistics.bisect(
          IntStream.range(0, graph.vertexCount()).toArray(), statistics.undirected, at);
      statistics.cutsBySize.forEach((size, cuts) ->
          out.printf(
              "cut that halves about %,d vertices: %.1f roads (mean of %,d)%n",
              size, cuts.stream().mapToInt(c -> c).average().orElseThrow(), cuts.size()));
    }
  }

  private void printCounts() {
    out.printf(
        "%,d vertices, %,d edges, %.2f a vertex%n",
        graph.vertexCount(), graph.edgeCount(), (double) graph.edgeCount() / graph.vertexCount());
    var degrees = new TreeMap<Integer, Integer>();
    int oneWay = 0;
    int[] kinds = new int[4];
    for (int v = 0; v < graph.vertexCount(); v++) {
      degrees.merge(Math.min(5, undirected.degree(v)), 1, Integer::sum);
      for (int e = graph.firstEdge()[v]; e < graph.firstEdge()[v + 1]; e++) {
        oneWay += graph.edge(graph.heads()[e], v) < 0 ? 1 : 0;
        kinds[roads.kinds[e]]++;
      }
    }
    degrees.forEach((degree, count) ->
        out.printf(
            "vertices with %d%s roads: %.1f%%%n",
            degree, degree == 5 ? " or more" : "", 100.0 * count / graph.vertexCount()));
    double percent = 100.0 / graph.edgeCount();
    out.printf(
        "edges: %.1f%% one-way, %.1f%% main streets, %.1f%% motorways, %.1f%% transit%n",
        oneWay * percent,
        kinds[Roads.MAIN] * percent,
        kinds[Roads.MOTORWAY] * percent,
        kinds[Roads.TRANSIT] * percent);
  }

  /** Trips to the 1,000th, 10,000th and 100,000th nearest vertex. */
  private void printTrips() {
    Dijkstra forward = Dijkstra.forward(graph);
    Dijkstra backward = Dijkstra.backward(graph);
    for (int rank = 1000; rank <= Math.min(100_000, graph.vertexCount() / 2); rank *= 10) {
      double[] detours = new double[SAMPLED_TRIPS];
      double[] rivals = new double[SAMPLED_TRIPS];
      for (int trip = 0; trip < SAMPLED_TRIPS; trip++) {
        int from = dice.below(graph.vertexCount());
        int[] settled = {0};
        int last = rank;
        int to = forward.search(from, graph.weights(), _ -> ++settled[0] == last);
        if (to >= 0) {
          long limit = forward.time(to) * 105 / 100;
          var near = new IntArrayList();
          forward.search(from, graph.weights(), v -> forward.time(v) > limit);
          backward.search(
              to,
              graph.weights(),
              v -> {
                near.add(v);
                return backward.time(v) > limit;
              });
          int[] path = forward.pathTo(to);
          detours[trip] = detour(path);
          rivals[trip] = (double) edgesWithin(limit, near, forward, backward) / (path.length - 1);
        }
      }
      Arrays.sort(detours);
      Arrays.sort(rivals);
      out.printf(
          "trip to the %,dth nearest vertex (medians): %s%.1f edges on routes within 5%% of the"
              + " best, for each on the best%n",
          rank,
          graph.coordinates() == null
              ? ""
              : "%.2f times the straight line, ".formatted(detours[SAMPLED_TRIPS / 2]),
          rivals[SAMPLED_TRIPS / 2]);
    }
  }

  private int edgesWithin(long limit, IntArrayList tails, Dijkstra forward, Dijkstra backward) {
    int count = 0;
    for (int v : tails.toArray()) {
      for (int e = graph.firstEdge()[v]; e < graph.firstEdge()[v + 1]; e++) {
        double via =
            (double) forward.time(v) + graph.weights()[e] + backward.time(graph.heads()[e]);
        count += via <= limit ? 1 : 0;
      }
    }
    return count;
  }

  private double detour(int[] path) {
    Graph.Coordinates at = graph.coordinates();
    if (at == null) {
      return 0;
    }
    return IntStream.range(1, path.length)
            .mapToDouble(i -> Earth.metres(at, path[i - 1], path[i]))
            .sum()
        / Earth.metres(at, path[0], path[path.length - 1]);
  }

  /** Inertial flow: the least cut between the outer quarters, in the best of four directions. */
  private void bisect(int[] vertices, Graph part, Graph.Coordinates at) {
    if (vertices.length < MIN_CUT_VERTICES) {
      return;
    }
    Cut best =
        IntStream.range(0, 4)
            .parallel()
            .mapToObj(direction -> cut(part, order(vertices, direction, at)))
            .min(Comparator.comparingInt(Cut::roads))
            .orElseThrow();
    int size = 1 << (2 * Math.round(Math.log(vertices.length) / Math.log(4)));
    cutsBySize.computeIfAbsent(size, _ -> new ConcurrentLinkedQueue<>()).add(best.roads());
    IntStream.range(0, 2)
        .parallel()
        .forEach(side -> {
          int[] kept =
              IntStream.range(0, vertices.length)
                  .filter(v -> best.nearSide()[v] == (side == 0))
                  .toArray();
          bisect(Arrays.stream(kept).map(v -> vertices[v]).toArray(), induce(part, kept), at);
        });
  }

  private record Cut(int roads, boolean[] nearSide) {}

  private static int[] order(int[] vertices, int direction, Graph.Coordinates at) {
    int east = new int[] {1, 0, 1, 1}[direction];
    int north = new int[] {0, 1, 1, -1}[direction];
    return IntStream.range(0, vertices.length)
        .mapToLong(v ->
            (long) (east * at.longitudes()[vertices[v]] + north * at.latitudes()[vertices[v]]) << 32
                | v)
        .sorted()
        .mapToInt(packed -> (int) packed)
        .toArray();
  }

  private static Cut cut(Graph part, int[] order) {
    int quarter = order.length / 4;
    boolean[] sink = new boolean[order.length];
    Arrays.stream(order, order.length - quarter, order.length).forEach(v -> sink[v] = true);
    byte[] flow = new byte[part.edgeCount()];
    int[] parents = new int[order.length];
    for (int roads = 0; ; roads++) {
      boolean[] seen = new boolean[order.length];
      int[] queue = order.clone();
      for (int i = 0; i < quarter; i++) {
        seen[queue[i]] = true;
        parents[queue[i]] = -1;
      }
      int found = -1;
      for (int i = 0, end = quarter; i < end && found < 0; i++) {
        for (int e = part.firstEdge()[queue[i]]; e < part.firstEdge()[queue[i] + 1]; e++) {
          int head = part.heads()[e];
          if (!seen[head] && flow[e] < 1) {
            seen[head] = true;
            parents[head] = queue[i];
            queue[end++] = head;
            found = sink[head] ? head : found;
          }
        }
      }
      if (found < 0) {
        return new Cut(roads, seen);
      }
      for (int v = found; parents[v] >= 0; v = parents[v]) {
        flow[part.edge(parents[v], v)]++;
        flow[part.edge(v, parents[v])]--;
      }
    }
  }

  private static Graph induce(Graph part, int[] kept) {
    var edges = new EdgeList(kept.length * 3);
    for (int i = 0; i < kept.length; i++) {
      for (int e = part.firstEdge()[kept[i]]; e < part.firstEdge()[kept[i] + 1]; e++) {
        int head = Arrays.binarySearch(kept, part.heads()[e]);
        if (head >= 0) {
          edges.add(i, head, 0);
        }
      }
    }
    return edges.toGraph(kept.length);
  }
}
