package meridian.directions;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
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
 * @param evadesBans whether a car that has met a ban turns round at the next junction for nothing,
 *     as one without a direction does
 */
record TownDriver(
    RandomTown town,
    Map<List<Long>, Integer> weights,
    boolean turnsAtClosures,
    boolean evadesBans) {
  /** The car is at the last of its nodes, and has passed so many stops. */
  private record State(List<Long> past, int passed, boolean hasJustStopped, boolean metBan) {}

  private record Car(State state, long millis) {}

  OptionalLong leastMillis(List<Snap> stops) {
    var queue = new PriorityQueue<>(Comparator.comparingLong(Car::millis));
    Snap start = stops.getFirst();
    if (start.isNode()) {
      queue.add(new Car(new State(List.of(start.from()), 1, false, false), 0));
    }
    for (List<Long> side : weights.keySet()) {
      if (holds(side, start)) {
        var behind = new State(List.of(side.getFirst()), 0, false, false);
        queue.add(drive(new Car(behind, -millisTo(side, start)), side, stops, true));
      }
    }
    Set<State> settled = new HashSet<>();
    while (!queue.isEmpty()) {
      Car car = queue.remove();
      if (car.state.passed == stops.size()) {
        return OptionalLong.of(car.millis);
      } else if (settled.add(car.state)) {
        for (List<Long> side : sidesFrom(car.state)) {
          queue.add(drive(car, side, stops, true));
          queue.add(drive(car, side, stops, false));
        }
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
              || (!state.hasJustStopped
                  && isTurningPlace(here)
                  && turningMillis(state).isPresent()))) {
        sides.add(List.of(here, next));
      }
    }
    return sides;
  }

  private OptionalInt turningMillis(State state) {
    List<Long> last = state.past.subList(state.past.size() - 2, state.past.size());
    long here = last.getLast();
    if (state.metBan) {
      return OptionalInt.of(0);
    } else if (town.neighbours(here).stream()
        .noneMatch(next ->
            next != (long) last.getFirst()
                && weights.containsKey(List.of(here, next))
                && town.obeysTags(last, next))) {
      return OptionalInt.of(20_000);
    }
    return town.neighbours(here).size() > 2 ? OptionalInt.of(60_000) : OptionalInt.empty();
  }

  boolean isTurningPlace(long node) {
    return !town.isMidRoad(node)
        || (turnsAtClosures
            && town.neighbours(node).stream()
                .anyMatch(to -> !weights.containsKey(List.of(node, to))));
  }

  /** A car may pass a stop at a node, and come back to it from another side. */
  private Car drive(Car car, List<Long> side, List<Snap> stops, boolean mayStopAtNode) {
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
      stopsAtNode =
          mayStopAtNode && stops.get(passed).isNode() && stops.get(passed).to() == side.getLast();
    }
    List<Long> past = town.after(car.state.past, side.getLast());
    boolean seeksTurningPlace =
        car.state.metBan
            && passed == car.state.passed
            && (town.beginsRestriction(car.state.past) || town.isMidRoad(side.getFirst()));
    boolean metBan = evadesBans && (town.beginsRestriction(past) || seeksTurningPlace);
    int turn =
        RandomTown.turnsRound(car.state.past, side.getLast())
            ? turningMillis(car.state).orElseThrow()
            : 0;
    return new Car(
        new State(past, passed + (stopsAtNode ? 1 : 0), stopsAtNode, metBan),
        car.millis + turn + driven);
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
