package meridian.osm;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * The best routes of a town under traffic, as the manual defines them. It follows whole cars, and
 * knows nothing of the loader's copies or the index's costs.
 */
public final class ZoneSearch {
  /** A node, if the two are the same, and otherwise the middle of a segment. */
  public record Place(long one, long other) {
    boolean isNode() {
      return one == other;
    }

    Stream<List<Long>> directions() {
      return Stream.of(List.of(one, other), List.of(other, one));
    }
  }

  public record Cost(int crossings, long time) implements Comparable<Cost> {
    @Override
    public int compareTo(Cost other) {
      return Comparator.comparingInt(Cost::crossings)
          .thenComparingLong(Cost::time)
          .compare(this, other);
    }
  }

  /**
   * What matters of a car's way so far.
   *
   * @param wasOpen whether it has driven on an open road, or come to the main network
   * @param inZone whether its last road was destination-only
   * @param stuck whether an added segment has brought it to a barrier
   */
  private record Past(List<Long> nodes, boolean wasOpen, boolean inZone, boolean stuck) {
    long here() {
      return nodes.getLast();
    }
  }

  private record Car(Past past, Cost cost) {
    static Car at(long node) {
      return new Car(new Past(List.of(node), false, false, false), new Cost(0, 0));
    }

    int crossingsOnOpenRoad() {
      return cost.crossings() + (past.wasOpen() && past.inZone() ? 1 : 0);
    }
  }

  private final RandomTown town;

  /** The segments that a car may take now, by their ends. */
  private final Map<List<Long>, Integer> weights;

  private final Map<Place, Map<Long, List<Car>>> carsByStart = new HashMap<>();
  private final Map<List<Long>, Set<List<Long>>> pastsAhead = new HashMap<>();

  public ZoneSearch(RandomTown town, Map<List<Long>, Integer> weights) {
    this.town = town;
    this.weights = Map.copyOf(weights);
  }

  public Optional<Cost> best(Place from, Place to) {
    Map<Long, List<Car>> cars = carsByStart.computeIfAbsent(from, this::search);
    if (to.isNode()) {
      return cars.getOrDefault(to.one(), List.of()).stream().map(this::ended).min(Cost::compareTo);
    }
    if (from.equals(to)) {
      return Optional.of(new Cost(0, 0));
    }
    return to.directions()
        .flatMap(side ->
            cars.getOrDefault(side.getFirst(), List.of()).stream()
                .flatMap(car -> drive(car, side.getLast(), -half(side, false)).stream()))
        .map(Car::cost)
        .min(Cost::compareTo);
  }

  /** What a path between two nodes costs, if a car may drive it. */
  public Optional<Cost> costOf(long[] path) {
    Optional<Car> car = Optional.of(Car.at(path[0]));
    for (int i = 1; i < path.length; i++) {
      long next = path[i];
      car = car.flatMap(one -> drive(one, next, 0));
    }
    return car.map(this::ended);
  }

  /** Whether a car could keep driving a round that passes both places, on these roads alone. */
  public boolean haveRoundTrip(Place one, Place other) {
    List<List<Long>> others = pastsAt(other);
    return pastsAt(one).stream()
        .anyMatch(here ->
            others.stream()
                .anyMatch(there -> ahead(here).contains(there) && ahead(there).contains(here)));
  }

  private List<List<Long>> pastsAt(Place place) {
    return ahead(List.of()).stream()
        .filter(past ->
            place.isNode()
                ? past.getLast() == place.one()
                : place.directions().anyMatch(past.subList(past.size() - 2, past.size())::equals))
        .toList();
  }

  /** The nodes that a car may remember later on. A car without any may begin on any segment. */
  private Set<List<Long>> ahead(List<Long> start) {
    return pastsAhead.computeIfAbsent(
        start,
        _ -> {
          Set<List<Long>> seen = new HashSet<>(start.isEmpty() ? weights.keySet() : Set.of());
          var waiting = new ArrayDeque<>(start.isEmpty() ? seen : Set.of(start));
          while (!waiting.isEmpty()) {
            List<Long> past = waiting.remove();
            town.neighbours(past.getLast()).stream()
                .filter(next -> weights.containsKey(List.of(past.getLast(), next)))
                .filter(next -> town.mayGo(past, next))
                .map(next -> town.after(past, next))
                .filter(seen::add)
                .forEach(waiting::add);
          }
          return seen;
        });
  }

  private Map<Long, List<Car>> search(Place from) {
    var queue = new PriorityQueue<>(Comparator.comparing(Car::cost));
    if (from.isNode()) {
      queue.add(Car.at(from.one()));
    } else {
      from.directions()
          .forEach(side ->
              drive(Car.at(side.getFirst()), side.getLast(), -half(side, true))
                  .ifPresent(queue::add));
    }
    Map<Long, List<Car>> cars = new HashMap<>();
    Set<Past> settled = new HashSet<>();
    while (!queue.isEmpty()) {
      Car car = queue.remove();
      if (settled.add(car.past())) {
        cars.computeIfAbsent(car.past().here(), _ -> new ArrayList<>()).add(car);
        for (long next : town.graph.ids()) {
          drive(car, next, 0).ifPresent(queue::add);
        }
      }
    }
    return cars;
  }

  /** The first half of a segment gets an odd millisecond. */
  private int half(List<Long> side, boolean first) {
    return (int) ((weights.getOrDefault(side, 0) + (first ? 1L : 0)) / 2);
  }

  private Optional<Car> drive(Car car, long next, int extraTime) {
    Past past = car.past();
    Integer weight = weights.get(List.of(past.here(), next));
    if (weight == null || past.stuck()) {
      return Optional.empty();
    }
    boolean added = town.edge(past.here(), next) < 0;
    boolean atBarrier = past.nodes().size() > 1 && town.barriers.contains(past.here());
    LongPredicate isClosed = ahead -> !weights.containsKey(List.of(past.here(), ahead));
    if (added ? atBarrier : !town.mayGo(past.nodes(), next, isClosed)) {
      return Optional.empty();
    }
    boolean local = town.isLocal(past.here(), next);
    boolean leavesFirstZone = !past.wasOpen() && town.isOnMainNetwork(next);
    return Optional.of(
        new Car(
            new Past(
                added ? List.of(next) : town.after(past.nodes(), next),
                past.wasOpen() || !local || leavesFirstZone,
                local && !leavesFirstZone,
                added && town.barriers.contains(next)),
            new Cost(
                local && !town.isOnMainNetwork(past.here())
                    ? car.cost().crossings()
                    : car.crossingsOnOpenRoad(),
                car.cost().time() + weight + extraTime)));
  }

  /** A node that a loaded open road leads to lies beyond the zone by which a car comes there. */
  private Cost ended(Car car) {
    return town.hasOpenRoadTo(car.past().here())
        ? new Cost(car.crossingsOnOpenRoad(), car.cost().time())
        : car.cost();
  }
}
