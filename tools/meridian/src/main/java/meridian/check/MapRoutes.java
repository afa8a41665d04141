package meridian.check;

import com.carrotsearch.hppc.IntHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import meridian.graph.Copy;
import meridian.graph.Graph;
import meridian.graph.Networks;
import meridian.graph.SplitMap;
import meridian.index.position.Snap;

/** The right times on a map, by {@link Dijkstra} over a car's states. It is for one thread. */
final class MapRoutes {
  /**
   * One end of a trip.
   *
   * @param legs the time between it and each vertex of the split map that it joins
   * @param along for each open edge of the map that it lies on, the time from that edge's start
   */
  record End(Map<Integer, Long> legs, Map<Integer, Long> along, Networks networks) {}

  private final Graph map;
  private final SplitMap split;
  private final long[] labels;
  private final Dijkstra backward;

  MapRoutes(Graph map, SplitMap split, Dijkstra backward) {
    this.map = map;
    this.split = split;
    this.labels = split.graph().ids();
    this.backward = backward;
  }

  End end(Snap point, boolean isStart, int[] weights) {
    int from = map.vertexOf(point.from());
    int to = map.vertexOf(point.to());
    if (point.isNode()) {
      int vertex = isStart ? split.start(from) : split.end(from);
      return new End(Map.of(vertex, 0L), Map.of(), Networks.at(labels, vertex));
    }
    Map<Integer, Long> legs = new HashMap<>();
    Map<Integer, Long> along = new HashMap<>();
    IntStream.Builder networks = IntStream.builder();
    for (int edge :
        IntStream.of(map.edge(from, to), map.edge(to, from)).filter(e -> e >= 0).toArray()) {
      double share = map.heads()[edge] == to ? point.share() : 1 - point.share();
      long before = Math.round(share * weights[edge]);
      for (int[] move : moves(edge)) {
        if (Copy.network(labels[move[0]]) == Copy.network(labels[move[1]])) {
          networks.add(Copy.network(labels[move[0]]));
        }
        if (weights[edge] >= 0 && (!isStart || Copy.isStart(labels[move[0]]))) {
          legs.put(move[isStart ? 1 : 0], isStart ? weights[edge] - before : before);
          along.put(edge, before);
        }
      }
    }
    return new End(legs, along, Networks.of(networks.build()));
  }

  /** The two ends of each edge of the split map that stands for an edge of the map. */
  private List<int[]> moves(int edge) {
    int from = map.tail(edge);
    int to = map.heads()[edge];
    List<int[]> moves = new ArrayList<>();
    for (int tail = split.end(from); tail < split.end(from + 1); tail++) {
      for (int head = split.end(to); head < split.end(to + 1); head++) {
        if (split.graph().edge(tail, head) >= 0) {
          moves.add(new int[] {tail, head});
        }
      }
    }
    return moves;
  }

  /** Whether a trip can leave an edge for a connected network, or come to it from one. */
  boolean isConnected(int edge, boolean isStart) {
    return moves(edge).stream()
        .anyMatch(move ->
            isStart
                ? (Copy.isStart(labels[move[0]]) && hasWayOut(move[1]))
                : !Copy.has(labels[move[0]], Copy.NO_WAY_IN));
  }

  private boolean hasWayOut(int vertex) {
    return !Copy.has(labels[vertex], Copy.NO_WAY_OUT);
  }

  /** The starts of an origin, or of one node. Those on the main network count as one. */
  List<End> starts(long[] ids) {
    Map<Integer, Long> onMain = new HashMap<>();
    List<End> starts = new ArrayList<>(List.of(new End(onMain, Map.of(), Networks.MAIN)));
    for (long id : ids) {
      int vertex = split.start(map.vertexOf(id));
      if (Networks.startsOnMain(labels, vertex)) {
        onMain.put(vertex, 0L);
      } else {
        starts.add(end(Snap.node(id), true, map.weights()));
      }
    }
    return starts;
  }

  /**
   * The least time among the best routes of some starts, if it is within a limit, and else -1.
   * Leaving out slower routes can put one with more crossings in their place. So if the result has
   * any, it is worked out again without the limit.
   */
  long leastTime(List<End> starts, End finish, int[] weights, long limit) {
    OptionalLong cost = costOfFastest(starts, finish, weights, limit);
    if (cost.orElse(0) >= Dijkstra.PER_CROSSING && limit < Long.MAX_VALUE) {
      cost = costOfFastest(starts, finish, weights, Long.MAX_VALUE);
    }
    return cost.stream().map(MapRoutes::time).filter(time -> time <= limit).findAny().orElse(-1);
  }

  private OptionalLong costOfFastest(List<End> starts, End finish, int[] weights, long limit) {
    // A search for a start that has no way out would cover the whole map.
    boolean leadsOut =
        finish.legs.keySet().stream()
            .allMatch(v -> Copy.places(labels, v).allMatch(this::hasWayOut));
    var waiting = new IntHashSet();
    starts.stream()
        .flatMap(start -> start.legs.keySet().stream())
        .filter(vertex -> hasWayOut(vertex) || !leadsOut)
        .forEach(waiting::add);
    var _ =
        backward.search(
            finish.legs,
            weights,
            cost -> time(cost) <= limit,
            vertex -> {
              waiting.remove(vertex);
              return waiting.isEmpty();
            });
    return starts.stream()
        .map(start -> cost(start, finish))
        .filter(cost -> cost != Dijkstra.UNREACHED)
        .min(Comparator.comparingLong(MapRoutes::time))
        .map(OptionalLong::of)
        .orElse(OptionalLong.empty());
  }

  private long cost(End start, End finish) {
    long cost = Dijkstra.UNREACHED;
    for (Map.Entry<Integer, Long> leg : start.legs.entrySet()) {
      if (backward.time(leg.getKey()) != Dijkstra.UNREACHED) {
        cost = Math.min(cost, leg.getValue() + backward.time(leg.getKey()));
      }
    }
    for (Map.Entry<Integer, Long> edge : start.along.entrySet()) {
      long ahead = finish.along.getOrDefault(edge.getKey(), -1L) - edge.getValue();
      cost = ahead >= 0 ? Math.min(cost, ahead) : cost;
    }
    boolean isBanned = cost >= Dijkstra.PER_CROSSING && start.networks.meet(finish.networks);
    return isBanned ? Dijkstra.UNREACHED : cost;
  }

  private static long time(long cost) {
    return cost % Dijkstra.PER_CROSSING;
  }
}
