package meridian.directions;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.directions.Passages.Departure;
import meridian.directions.Passages.Manner;
import meridian.index.RoadIndex;
import meridian.index.Route;
import meridian.index.position.Pose;
import meridian.index.position.Snap;
import meridian.index.position.Trips;
import org.jspecify.annotations.Nullable;

/**
 * Finds the best way through some stops in their order. How a car may leave a stop depends on how
 * it came, so the best way to one depends on those after it. The search therefore keeps the best
 * way to each pose at a stop, and chooses only at the end.
 */
public final class Itinerary {
  /** A route is held whole while its reply is written, at some hundreds of bytes a segment. */
  private static final int MOST_SEGMENTS = 250_000;

  /** The route has too many segments to be held. */
  public static final class TooLongException extends RuntimeException {
    private static final long serialVersionUID = 1;

    TooLongException() {
      super("the route has over %d segments; ask for it in parts".formatted(MOST_SEGMENTS));
    }
  }

  /**
   * One way from a stop to the next.
   *
   * @param swingsRound whether the car has to turn round in the middle of a road
   */
  private record Leg(Route route, Pose arrival, boolean swingsRound) {}

  /** The best drives up to a pose, as a chain from the last. */
  private record Plan(
      Pose arrival,
      @Nullable Plan earlier,
      @Nullable Drive drive,
      int forcedTurns,
      int swings,
      int turnsRound,
      int crossings,
      long millis,
      int segments) {
    Plan then(Manner manner, Leg leg) {
      return new Plan(
          leg.arrival,
          this,
          new Drive(arrival.place(), leg.arrival.place(), leg.route),
          forcedTurns + (manner == Manner.FORCED ? 1 : 0),
          swings + (leg.swingsRound ? 1 : 0),
          turnsRound + (manner == Manner.TURNS_ROUND ? 1 : 0),
          crossings + leg.route.zoneCrossings(),
          millis + leg.route.time(),
          segments + leg.route.path().length);
    }

    List<Drive> drives() {
      List<Drive> drives = new ArrayList<>();
      for (Plan plan = this; plan != null && plan.drive != null; plan = plan.earlier) {
        drives.add(plan.drive);
      }
      return drives.reversed();
    }
  }

  private record Ends(Pose from, Pose to) {}

  /** Of two plans that take as long, the one that reached the last stop sooner is better. */
  private static final Comparator<Plan> BEST_FIRST =
      Comparator.comparingInt(Plan::forcedTurns)
          .thenComparingInt(Plan::swings)
          .thenComparingInt(Plan::crossings)
          .thenComparingInt(Plan::turnsRound)
          .thenComparingLong(Plan::millis)
          .thenComparingLong(plan -> plan.earlier == null ? 0 : plan.earlier.millis);

  private final RoadIndex index;
  private final Passages passages;
  private final Map<Ends, Route> known = new HashMap<>();
  private Trips.KnownEnds knownEnds = new Trips.KnownEnds();

  private Itinerary(RoadIndex index) {
    this.index = index;
    passages = new Passages(index.moves());
  }

  /**
   * Gives a drive from each stop to the next, or nothing if one cannot be reached.
   *
   * @param onward how the car goes on from each stop, by its number
   */
  public static Optional<List<Drive>> through(
      RoadIndex index, List<Snap> stops, IntFunction<Onward> onward) {
    return new Itinerary(index).search(stops, onward);
  }

  private Optional<List<Drive>> search(List<Snap> stops, IntFunction<Onward> onward) {
    List<Plan> plans = List.of(new Plan(Pose.at(stops.getFirst()), null, null, 0, 0, 0, 0, 0, 0));
    Onward leaving = Onward.AFRESH;
    for (int number = 1; number < stops.size(); number++) {
      Snap stop = stops.get(number);
      if (stop.isSameStop(stops.get(number - 1))) {
        plans = plans.stream().map(this::stay).toList();
        continue;
      }
      Onward next = freestAt(stops, number, onward);
      List<Pose> arrivals =
          next == Onward.AFRESH ? List.of(Pose.at(stop)) : passages.arrivals(stop);
      plans = extend(plans, leaving, arrivals.stream().map(pose -> asFreeAs(next, pose)).toList());
      leaving = next;
      if (plans.stream().anyMatch(plan -> plan.segments > MOST_SEGMENTS)) {
        throw new TooLongException();
      }
    }
    return plans.stream().min(BEST_FIRST).map(Plan::drives);
  }

  /** A stop that is named several times in a row is one stop. Nothing follows the last. */
  private static Onward freestAt(List<Snap> stops, int first, IntFunction<Onward> onward) {
    return IntStream.range(first, stops.size())
        .takeWhile(number -> stops.get(number).isSameStop(stops.get(first)))
        .mapToObj(number -> number == stops.size() - 1 ? Onward.AFRESH : onward.apply(number))
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  /** A car that may turn round at its stop gains nothing by doing so nearby. */
  private static Pose asFreeAs(Onward onward, Pose pose) {
    return onward == Onward.EITHER_WAY && !pose.place().isDirected() ? pose.swingingRound() : pose;
  }

  private Plan stay(Plan plan) {
    Pose here = plan.arrival;
    Snap point = here.place().isNode() ? here.place() : here.facing();
    return plan.then(Manner.WANTED, new Leg(index.route(point, point, true), here, false));
  }

  private List<Plan> extend(List<Plan> plans, Onward leaving, List<Pose> arrivals) {
    known.clear();
    knownEnds = new Trips.KnownEnds();
    Map<Pose, Plan> best = new LinkedHashMap<>();
    for (Plan plan : plans) {
      for (Departure departure : passages.departures(plan.arrival, leaving == Onward.STRAIGHT)) {
        arrivals.stream()
            .flatMap(arrival -> legs(asFreeAs(leaving, departure.pose()), arrival).stream())
            .map(leg -> plan.then(departure.manner(), leg))
            .forEach(next -> best.merge(next.arrival, next, BinaryOperator.minBy(BEST_FIRST)));
      }
    }
    return List.copyOf(best.values());
  }

  private List<Leg> legs(Pose from, Pose to) {
    List<Leg> legs = legs(from, to, false, List.of());
    return legs.isEmpty() && (from.place().isDirected() || to.place().isDirected())
        ? legs(from, to, true, List.of())
        : legs;
  }

  /**
   * A stop keeps a car's memory of restrictions, but begins a new trip for zones. A copy holds
   * both, so the route of a car without a past may be the better one, if this car may take it too.
   *
   * @param passed the copies by which it has come here since its stop
   */
  private List<Leg> legs(Pose from, Pose to, boolean swingsRound, List<Long> passed) {
    List<Leg> legs = new ArrayList<>(2);
    Route route = route(from.withCopy(Pose.ANY_COPY), to, swingsRound);
    if (passages.hasPast(from)) {
      Route pastless = route;
      if (pastless.reachable()) {
        passages
            .follow(from, pastless.path(), to)
            .ifPresent(arrival -> legs.add(new Leg(pastless, arrival, swingsRound)));
      }
      route = route(from, to, swingsRound);
      if (legs.isEmpty()
          && pastless.reachable()
          && route.time() > pastless.time()
          && passages.moves().isInZone(from.copy())) {
        legs.addAll(legsByNextNode(from, to, passed));
      }
    }
    if (route.reachable()) {
      legs.add(new Leg(route, to, swingsRound));
    }
    return legs;
  }

  /**
   * A search from the car's own copy stays in its zone if it can, though a way out and back may be
   * faster. So each way on is tried, until the car has left behind the restriction that binds it.
   */
  private List<Leg> legsByNextNode(Pose from, Pose to, List<Long> passed) {
    List<Long> soFar = Stream.concat(passed.stream(), Stream.of(from.copy())).toList();
    return passages
        .pastNextNode(from)
        .filter(next -> !soFar.contains(next.copy()))
        .flatMap(next -> legs(next, to, false, soFar).stream())
        .map(rest -> new Leg(passages.leadingTo(from, rest.route), rest.arrival, false))
        .filter(leg -> passages.moves().crossesOnlyOwnZone(from.copy(), leg.route.path(), to))
        .toList();
  }

  private Route route(Pose from, Pose to, boolean swingsRound) {
    return known.computeIfAbsent(
        swingsRound ? new Ends(from.swingingRound(), to.swingingRound()) : new Ends(from, to),
        ends -> index.leg(ends.from, ends.to, knownEnds));
  }
}
