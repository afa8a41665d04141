package meridian.index.position;

import com.carrotsearch.hppc.LongIntHashMap;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.LongStream;
import meridian.index.Nodes;
import meridian.index.Route;
import meridian.index.position.Moves.Car;
import meridian.index.search.Terminal;
import meridian.rules.Times;

/**
 * Drops the loops that take no time and gain nothing. A search sees only copies, so to it a path
 * that comes back to a node as another copy has no loop, and ties with the path without one.
 */
record FreeLoops(Nodes nodes) {
  /** The route must be a search's, whose vertices are the copies that the car comes to. */
  Route droppedFrom(Route route, Terminal end) {
    long[] path = route.path();
    var lastVisits = new LongIntHashMap(path.length);
    for (int again = 0; again < path.length; again++) {
      int first = lastVisits.getOrDefault(path[again], -1);
      lastVisits.put(path[again], again);
      for (; first >= 0; first--) {
        Optional<Route> shorter =
            path[first] == path[again] ? without(route, first, again, end) : Optional.empty();
        if (shorter.isPresent()) {
          return droppedFrom(shorter.get(), end);
        }
      }
    }
    return route;
  }

  private Optional<Route> without(Route route, int first, int again, Terminal end) {
    var moves = new Moves(nodes);
    long[] whole = route.path();
    for (int i = first; i < again; i++) {
      if (moves.weight(whole[i], whole[i + 1]) != 0) {
        return Optional.empty();
      }
    }
    var atLoop = new Car(route.vertices()[first], 0);
    long[] path =
        LongStream.concat(Arrays.stream(whole, 0, first), Arrays.stream(whole, again, whole.length))
            .toArray();
    long[] vertices = Arrays.copyOf(route.vertices(), path.length);
    Car car = atLoop;
    for (int i = first + 1; i < path.length; i++) {
      Optional<Car> next = moves.step(car, path[i - 1], path[i]);
      if (next.isEmpty()) {
        return Optional.empty();
      }
      car = next.get();
      vertices[i] = car.copy();
    }
    long last = path[path.length - 1];
    long cost = moves.costTo(car, last, end);
    return moves
        .drive(atLoop, whole, first)
        .filter(looped -> cost < Times.NEVER && moves.costTo(looped, last, end) == cost)
        .map(_ -> new Route(route.time(), path, vertices));
  }
}
