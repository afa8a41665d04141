package meridian.directions;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Set;
import meridian.index.position.Snap;
import meridian.osm.RandomTown;

/**
 * Drives through stops by a town's tags, and never turns round at one. It ignores zones, and knows
 * nothing of copies.
 *
 * @param weights the open segments, by their ends
 */
record TownDriver(RandomTown town, Map<List<Long>, Integer> weights, boolean turnsAtClosures) {
  /** The car is at the last of its nodes, and has passed so many stops. */
  private record State(List<Long> past, int passed, boolean hasJustStopped) {}

  private record Car(State state, long millis) {}

  OptionalLong leastMillis(List<Snap> stops) {
    var queue = new PriorityQueue<>(Comparator.comparingLong(Car::millis));
    Snap start = stops.getFirst();
    if (start.isNode()) {
      queue.add(new Car(new State(List.of(start.from()), 1, false), 0));
    }
    for (List<Long> side : weights.keySet()) {
      if (holds(side, start)) {
        var behind = new State(List.of(side.getFirst()), 0, false);
        queue.add(drive(new Car(behind, -millisTo(side, start)), side, stops));
      }
    }
    Set<State> settled = new HashSet<>();
    while (!queue.isEmpty()) {
      Car car = queue.remove();
      if (car.state.passed == stops.size()) {
        return OptionalLong.of(car.millis);
      } else if (settled.add(car.state)) {
        sidesFrom(car.state).forEach(side -> queue.add(drive(car, side, stops)));
      }
    }
    return OptionalLong.empty();
  }

  private List<List<Long>> sidesFrom(State state) {
    long here = state.past.getLast();
    List<List<Long>> sides = new ArrayList<>();
    for (long next : town.neighbours(here)) {
      if (weights.containsKey(List.of(here, next))
          && town.obeysTags(state.past, next)
          && (!RandomTown.turnsRound(state.past, next)
              || (!state.hasJustStopped && isTurningPlace(here)))) {
        sides.add(List.of(here, next));
      }
    }
    return sides;
  }

  boolean isTurningPlace(long node) {
    return !town.isMidRoad(node)
        || (turnsAtClosures
            && town.neighbours(node).stream()
                .anyMatch(to -> !weights.containsKey(List.of(node, to))));
  }

  private Car drive(Car car, List<Long> side, List<Snap> stops) {
    int passed = car.state.passed;
    long driven = 0;
    while (passed < stops.size()
        && holds(side, stops.get(passed))
        && millisTo(side, stops.get(passed)) >= driven) {
      driven = millisTo(side, stops.get(passed++));
    }
    boolean stopsAtNode = false;
    if (passed < stops.size()) {
      driven = weights.get(side);
      stopsAtNode = stops.get(passed).isNode() && stops.get(passed).to() == side.getLast();
    }
    List<Long> past = town.after(car.state.past, side.getLast());
    return new Car(
        new State(past, passed + (stopsAtNode ? 1 : 0), stopsAtNode), car.millis + driven);
  }

  private static boolean holds(List<Long> side, Snap stop) {
    return side.equals(List.of(stop.behind(), stop.ahead()))
        || (!stop.isDirected() && side.equals(List.of(stop.ahead(), stop.behind())));
  }

  private long millisTo(List<Long> side, Snap stop) {
    double share = side.getFirst() == stop.from() ? stop.share() : 1 - stop.share();
    return Math.round(share * weights.get(side));
  }
}
