package meridian.directions;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import meridian.index.RoadIndex;
import meridian.index.position.Snap;
import meridian.index.street.StreetView;
import org.jspecify.annotations.Nullable;

/**
 * Finds the best way through some stops in their order. A car that may not turn round at a stop
 * leaves as it came, so the best way to one depends on those after it. The search therefore keeps
 * the best way to each passage of a stop, and chooses only at the end.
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

  /** One way to come to a stop, and to leave it. */
  private record Passage(Snap point, Snap arrival, Snap departure, boolean turnsRound) {
    static Passage through(Snap point, Snap facing) {
      return new Passage(point, facing, facing, false);
    }
  }

  /** The best drives up to a passage, as a chain from the last. */
  private record Plan(
      Passage passage,
      @Nullable Plan earlier,
      @Nullable Drive drive,
      int turnsRound,
      int crossings,
      long millis,
      int segments) {
    Plan then(Drive next, Passage reached) {
      return new Plan(
          reached,
          this,
          next,
          turnsRound + (reached.turnsRound ? 1 : 0) + (next.swingsRound() ? 1 : 0),
          crossings + next.route().zoneCrossings(),
          millis + next.route().time(),
          segments + next.route().path().length);
    }

    List<Drive> drives() {
      List<Drive> drives = new ArrayList<>();
      for (Plan plan = this; plan != null && plan.drive != null; plan = plan.earlier) {
        drives.add(plan.drive);
      }
      return drives.reversed();
    }
  }

  private record Ends(Snap from, Snap to) {}

  /** Of two plans that take as long, the one that reached the last stop sooner is better. */
  private static final Comparator<Plan> BEST_FIRST =
      Comparator.comparingInt(Plan::crossings)
          .thenComparingInt(Plan::turnsRound)
          .thenComparingLong(Plan::millis)
          .thenComparingLong(plan -> plan.earlier == null ? 0 : plan.earlier.millis);

  private final Driver driver;
  private final StreetView streets;
  private final Map<Ends, Drive> known = new HashMap<>();

  private Itinerary(RoadIndex index) {
    driver = new Driver(index);
    streets = index.streets();
  }

  /**
   * Gives a drive from each stop to the next, or nothing if one cannot be reached.
   *
   * @param straight whether the car goes on at each stop without turning round
   */
  public static Optional<List<Drive>> through(RoadIndex index, List<Snap> stops, boolean straight) {
    return new Itinerary(index).search(stops, straight);
  }

  private Optional<List<Drive>> search(List<Snap> stops, boolean straight) {
    Snap first = stops.getFirst();
    List<Plan> plans = List.of(new Plan(Passage.through(first, first), null, null, 0, 0, 0, 0));
    for (int stop = 1; stop < stops.size(); stop++) {
      List<Plan> before = plans;
      known.clear();
      plans =
          isSamePoint(stops.get(stop), stops.get(stop - 1))
              ? before.stream().map(this::stay).toList()
              : passages(stops.get(stop), straight && stop < stops.size() - 1)
                  .flatMap(passage -> best(before, passage).stream())
                  .toList();
      if (plans.stream().anyMatch(plan -> plan.segments > MOST_SEGMENTS)) {
        throw new TooLongException();
      }
    }
    return plans.stream().min(BEST_FIRST).map(Plan::drives);
  }

  private static boolean isSamePoint(Snap one, Snap other) {
    return one.from() == other.from()
        && one.to() == other.to()
        && one.share() == other.share()
        && one.direction() == other.direction();
  }

  private Plan stay(Plan plan) {
    Passage here = plan.passage;
    Snap point = here.point.isNode() ? here.point : here.departure;
    return plan.then(driver.between(point, point), here);
  }

  private Optional<Plan> best(List<Plan> before, Passage passage) {
    List<Plan> plans = new ArrayList<>();
    for (Plan plan : before) {
      Drive drive =
          known.computeIfAbsent(
              new Ends(plan.passage.departure, passage.arrival),
              ends -> driver.between(ends.from(), ends.to()));
      if (drive.route().reachable()) {
        plans.add(plan.then(drive, passage));
      }
    }
    return plans.stream().min(BEST_FIRST);
  }

  private Stream<Passage> passages(Snap point, boolean straight) {
    if (!straight || point.direction() != Snap.Direction.EITHER) {
      return Stream.of(Passage.through(point, point));
    }
    return point.isNode()
        ? turnsAt(point).stream()
        : Stream.of(point.from(), point.to())
            .map(node -> Passage.through(point, point.toward(node)));
  }

  /** The last passage is for a dead end, and leaves the car free to turn round. */
  private List<Passage> turnsAt(Snap point) {
    long node = point.from();
    long[] neighbours = streets.junction(node).neighbours().toArray();
    List<Passage> passages = new ArrayList<>();
    for (long from : neighbours) {
      for (long to : neighbours) {
        if (from != to
            && streets.isOpen(from, node)
            && streets.isOpen(node, to)
            && streets.mayTurn(from, node, to)) {
          passages.add(
              new Passage(
                  point,
                  driver.onSegment(from, node, node),
                  driver.onSegment(node, to, node),
                  false));
        }
      }
    }
    passages.add(new Passage(point, point, point, true));
    return passages;
  }
}
