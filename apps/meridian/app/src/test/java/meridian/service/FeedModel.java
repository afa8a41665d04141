package meridian.service;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Collectors;

/** What the manual says that speeds, rows, incidents and time do to each edge. */
final class FeedModel {
  record Edge(int from, int to) {}

  private record Closing(List<Edge> edges, long end) {}

  private static final class State {
    int loaded = -1;
    int live = -1;
    boolean closed;
    long end;
    long observed;
  }

  private final Map<Edge, State> edges = new HashMap<>();
  private final Map<String, Closing> incidents = new HashMap<>();

  void load(Edge edge, int weight) {
    state(edge).loaded = weight;
    state(edge).live = weight;
  }

  private State state(Edge edge) {
    return edges.computeIfAbsent(edge, _ -> new State());
  }

  /** A time of 0 is none. */
  void speed(Edge edge, int weight, long end, long observed) {
    State state = state(edge);
    if (state.loaded >= 0 && (observed == 0 || observed >= state.observed)) {
      state.live = weight;
      state.end = end;
      state.observed = Math.max(observed, state.observed);
    }
  }

  void row(Edge edge, String weight) {
    State state = state(edge);
    state.closed = weight.equals("closed") && (state.loaded >= 0 || state.live >= 0);
    if (!weight.equals("closed") && !weight.equals("open")) {
      state.live = weight.equals("reset") ? state.loaded : Integer.parseInt(weight);
      state.observed = weight.equals("reset") ? 0 : state.observed;
      state.end = 0;
    }
  }

  void put(String incident, List<Edge> closed, long end) {
    incidents.put(incident, new Closing(closed, end));
  }

  void delete(String incident) {
    incidents.remove(incident);
  }

  void advanceTo(long time) {
    incidents.values().removeIf(it -> it.end() != 0 && it.end() <= time);
    for (State state : edges.values()) {
      if (state.end != 0 && state.end <= time) {
        state.end = 0;
        state.live = state.loaded;
      }
    }
  }

  Set<String> incidents() {
    return incidents.keySet();
  }

  /** Negative if no route may use it. */
  private int weight(Edge edge) {
    boolean blocked = incidents.values().stream().anyMatch(it -> it.edges().contains(edge));
    return blocked || edges.get(edge).closed ? -1 : edges.get(edge).live;
  }

  /** The rows that {@code GET /v1/traffic} lists. */
  List<String> changes() {
    return edges.keySet().stream()
        .filter(it -> weight(it) != edges.get(it).loaded || weight(it) != edges.get(it).live)
        .map(it ->
            "[%d,%d,%s]".formatted(it.from(), it.to(), weight(it) < 0 ? "\"closed\"" : weight(it)))
        .toList();
  }

  /** The least time to each vertex that can be reached. */
  Map<Integer, Long> timesFrom(int start) {
    Map<Integer, List<Edge>> out =
        edges.keySet().stream().collect(Collectors.groupingBy(Edge::from));
    Map<Integer, Long> times = new HashMap<>();
    var queue = new PriorityQueue<long[]>(Comparator.comparingLong(it -> it[1]));
    queue.add(new long[] {start, 0});
    for (long[] at = queue.poll(); at != null; at = queue.poll()) {
      if (times.putIfAbsent((int) at[0], at[1]) == null) {
        for (Edge edge : out.getOrDefault((int) at[0], List.of())) {
          if (weight(edge) >= 0) {
            queue.add(new long[] {edge.to(), at[1] + weight(edge)});
          }
        }
      }
    }
    return times;
  }
}
