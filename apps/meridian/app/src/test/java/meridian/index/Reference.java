package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import meridian.graph.Graph;
import meridian.graph.TrafficRow;

/** A graph under traffic as plain maps, and the textbook search on it. */
final class Reference {
  private final Graph graph;
  private final Map<Long, Map<Long, Integer>> open = new HashMap<>();

  Reference(Graph graph) {
    this.graph = graph;
    for (int tail = 0; tail < graph.vertexCount(); tail++) {
      for (int edge = graph.firstEdge()[tail]; edge < graph.firstEdge()[tail + 1]; edge++) {
        edgesOf(graph.ids()[tail]).put(graph.ids()[graph.heads()[edge]], graph.weights()[edge]);
      }
    }
  }

  Map<Long, Integer> edgesOf(long id) {
    return open.computeIfAbsent(id, _ -> new HashMap<>());
  }

  void apply(TrafficRow row) {
    int weight = row.weight();
    if (weight == TrafficRow.RESET) {
      int edge = graph.edge(graph.vertexOf(row.from()), graph.vertexOf(row.to()));
      weight = edge < 0 ? TrafficRow.CLOSED : graph.weights()[edge];
    }
    if (weight == TrafficRow.CLOSED || row.from() == row.to()) {
      edgesOf(row.from()).remove(row.to());
    } else {
      edgesOf(row.from()).put(row.to(), weight);
    }
  }

  /** The time to each vertex that is within a limit of one of the starts. */
  Map<Long, Long> times(long limit, long... starts) {
    Map<Long, Long> times = new HashMap<>();
    var queue = new PriorityQueue<long[]>(Comparator.comparingLong(entry -> entry[0]));
    Arrays.stream(starts).forEach(start -> queue.add(new long[] {0, start}));
    while (!queue.isEmpty()) {
      long[] next = queue.remove();
      if (next[0] <= limit && times.putIfAbsent(next[1], next[0]) == null) {
        edgesOf(next[1]).forEach((head, weight) -> queue.add(new long[] {next[0] + weight, head}));
      }
    }
    return times;
  }

  /** Checks that a route has the least time, and a path of open edges that adds up to it. */
  void check(Route route, long[] starts, long to, Map<Long, Long> times) {
    assertThat(route.time()).isEqualTo(times.getOrDefault(to, Route.UNREACHABLE));
    long[] path = route.path();
    if (!route.reachable()) {
      assertThat(path).isEmpty();
      return;
    }
    assertThat(Arrays.stream(starts).anyMatch(start -> start == path[0])).isTrue();
    assertThat(path[path.length - 1]).isEqualTo(to);
    assertThat(Arrays.stream(path).distinct().count()).isEqualTo(path.length);
    long sum = 0;
    for (int i = 1; i < path.length; i++) {
      sum += edgesOf(path[i - 1]).get(path[i]);
    }
    assertThat(sum).isEqualTo(route.time());
  }
}
