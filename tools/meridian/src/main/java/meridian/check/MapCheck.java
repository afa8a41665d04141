package meridian.check;

import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import meridian.graph.Graph;
import meridian.index.position.Snap;
import org.jspecify.annotations.Nullable;

/** Judges answers on a map, whose ends may be positions. It is for one thread. */
final class MapCheck {
  /** Where a trip begins and ends. One from an origin has no {@code from}. */
  private record Trip(@Nullable Snap from, Snap to) {}

  private final Graph map;
  private final MapRoutes routes;
  private final NearbyRoads nearby;

  MapCheck(Graph map, MapRoutes routes, NearbyRoads nearby) {
    this.map = map;
    this.routes = routes;
    this.nearby = nearby;
  }

  /** What is wrong with an answer, or nothing. {@code pathFault} judges a path between nodes. */
  String fault(Answer answer, int[] weights, BiFunction<Answer, long[], String> pathFault) {
    Trip trip = trip(answer).orElse(null);
    if (trip == null || !fits(answer.fromAt(), trip.from) || !fits(answer.toAt(), trip.to)) {
      return "a position did not snap to its nearest road";
    }
    // No route is of interest that is slower than the one which the service claims.
    long limit = answer.time() < 0 ? answer.limit() : Math.min(answer.limit(), answer.time());
    long time = time(answer, trip, weights, limit);
    if (time != answer.time()) {
      return answer.fault(time(answer, trip, weights, answer.limit()), _ -> "");
    }
    Answer whole = betweenNodes(answer, trip, weights);
    return whole.fault(whole.time(), path -> pathFault.apply(whole, path));
  }

  /** A trip keeps its nearest points if any road joins them, and else moves to the network. */
  private Optional<Trip> trip(Answer answer) {
    Optional<Trip> nearest = trip(answer, false);
    Optional<Trip> connected = trip(answer, true);
    return nearest
        .filter(trip ->
            nearest.equals(connected) || time(answer, trip, map.weights(), Long.MAX_VALUE) >= 0)
        .or(() -> connected);
  }

  private Optional<Trip> trip(Answer answer, boolean onNetwork) {
    Optional<Snap> to = point(answer.to(), answer.toAt(), false, onNetwork);
    return answer.origin() != null
        ? to.map(end -> new Trip(null, end))
        : point(answer.from(), answer.fromAt(), true, onNetwork)
            .flatMap(start -> to.map(end -> new Trip(start, end)));
  }

  private Optional<Snap> point(
      long id, Answer.@Nullable Asked position, boolean isStart, boolean onNetwork) {
    return position == null
        ? Optional.of(Snap.node(id))
        : nearby.snap(position, edge -> !onNetwork || routes.isConnected(edge, isStart));
  }

  private static boolean fits(Answer.@Nullable Asked position, @Nullable Snap point) {
    return position == null
        || (point != null && Math.abs(point.metres() - position.snapMetres()) < 0.1);
  }

  private long time(Answer answer, Trip trip, int[] weights, long limit) {
    if (trip.from != null && trip.from.isAt(trip.to)) {
      return 0;
    }
    List<MapRoutes.End> starts =
        trip.from == null
            ? routes.starts(answer.starts())
            : List.of(routes.end(trip.from, true, weights));
    return routes.leastTime(starts, routes.end(trip.to, false, weights), weights, limit);
  }

  /** The answer as it would be if the first and last segments of its path were driven whole. */
  private Answer betweenNodes(Answer answer, Trip trip, int[] weights) {
    long[] path = answer.path();
    if (path == null || answer.time() < 0) {
      return answer;
    }
    long from = trip.from == null ? 0 : trip.from.at().id();
    long to = trip.to.at().id();
    long time = answer.time();
    int last = path.length - 1;
    if (trip.from != null && last > 0 && liesBetween(trip.from, path[0], path[1])) {
      from = path[0];
      time += timeTo(trip.from, path[0], path[1], weights);
    }
    if (last > 0 && liesBetween(trip.to, path[last - 1], path[last])) {
      to = path[last];
      time += weight(path[last - 1], to, weights) - timeTo(trip.to, path[last - 1], to, weights);
    }
    return new Answer(answer.origin(), from, to, answer.run(), time, path);
  }

  private static boolean liesBetween(Snap point, long one, long other) {
    return Math.min(one, other) == point.from() && Math.max(one, other) == point.to();
  }

  private long timeTo(Snap point, long from, long to, int[] weights) {
    double share = from == point.from() ? point.share() : 1 - point.share();
    return Math.round(share * weight(from, to, weights));
  }

  private int weight(long from, long to, int[] weights) {
    int edge = map.edge(map.vertexOf(from), map.vertexOf(to));
    return edge < 0 ? 0 : weights[edge];
  }
}
