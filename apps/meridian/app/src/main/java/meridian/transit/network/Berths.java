package meridian.transit.network;

import static meridian.rules.transit.Entry.NONE;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import meridian.rules.transit.Entry;
import meridian.rules.transit.Entry.Transfer.Side;

/**
 * The places between which a search changes. A stop is one berth, with the stop's number, and has
 * another for each route or trip that a transfer rule singles out there. So all vehicles at a berth
 * are under the same rules, and only the earliest arrival there matters.
 */
public final class Berths {
  private record Berth(int stop, int route, int trip) {}

  private final int stopCount;
  private final List<Berth> special = new ArrayList<>();
  private final Map<Berth, Integer> numbers = new HashMap<>();
  private final int[][] atStop;

  private final Stops stops;

  /** All the rules, most specific first. */
  private final List<Entry.Transfer> ranked = new ArrayList<>();

  /**
   * For each stop or station that rules name, the ranks of those from it to each other one. A rule
   * between two stations is here once, however many pairs of platforms it covers.
   */
  private final Map<Integer, Map<Integer, List<Integer>>> ranks = new HashMap<>();

  Berths(List<Part> parts, Stops stops) {
    this.stops = stops;
    stopCount = stops.count();
    for (Part part : parts) {
      part.timetable.transfers().stream()
          .filter(rule -> !Seats.joinsEnds(rule, part, stops))
          .sorted(Comparator.comparingInt(rule -> -specificity(rule, part)))
          .forEach(rule -> add(rule, part));
    }
    Map<Integer, IntArrayList> more = new HashMap<>();
    for (int berth = stopCount; berth < count(); berth++) {
      more.computeIfAbsent(stop(berth), IntArrayList::from).add(berth);
    }
    atStop = new int[stopCount][];
    Arrays.setAll(
        atStop, stop -> more.containsKey(stop) ? more.get(stop).toArray() : new int[] {stop});
  }

  /** Trips count most and then routes, as GTFS ranks them. A stop comes before its station. */
  private static int specificity(Entry.Transfer rule, Part part) {
    return Stream.of(rule.from(), rule.to())
        .mapToInt(side ->
            (side.trip() != NONE ? 9 : side.route() != NONE ? 3 : 0)
                + (part.timetable.stops().get(side.stop()).isStation() ? 0 : 1))
        .sum();
  }

  private void add(Entry.Transfer rule, Part part) {
    int from = part.firstStop + rule.from().stop();
    int to = part.firstStop + rule.to().stop();
    stops.withPlatforms(from).forEach(it -> singleOut(it, rule.from(), part));
    stops.withPlatforms(to).forEach(it -> singleOut(it, rule.to(), part));
    ranksOf(from, to).add(ranked.size());
    ranksOf(to, from);
    ranked.add(rule);
  }

  private List<Integer> ranksOf(int from, int to) {
    return ranks
        .computeIfAbsent(from, _ -> new HashMap<>(2))
        .computeIfAbsent(to, _ -> new ArrayList<>(0));
  }

  private void singleOut(int stop, Side side, Part part) {
    int route =
        side.trip() == NONE ? side.route() : part.timetable.trips().get(side.trip()).route();
    var berth = new Berth(stop, route, side.trip());
    if (route != NONE && numbers.putIfAbsent(berth, count()) == null) special.add(berth);
  }

  public int count() {
    return stopCount + special.size();
  }

  public int stop(int berth) {
    return berth < stopCount ? berth : special.get(berth - stopCount).stop();
  }

  public int[] at(int stop) {
    return atStop[stop];
  }

  /** Where a trip of a route calls at a stop. Either may be none. */
  int of(int stop, int route, int trip) {
    if (atStop[stop].length == 1) return stop;
    Integer own = numbers.get(new Berth(stop, route, trip));
    return own != null ? own : numbers.getOrDefault(new Berth(stop, route, NONE), stop);
  }

  /** Whether one side of a rule for a berth's stop covers that berth. */
  public boolean isUnder(int berth, Side side) {
    if (side.trip() == NONE && side.route() == NONE) return true;
    if (berth < stopCount) return false;
    Berth it = special.get(berth - stopCount);
    return side.trip() != NONE ? side.trip() == it.trip() : side.route() == it.route();
  }

  /** The stops with which one has rules, either way. Some may be given twice. */
  List<Integer> joinedTo(int stop) {
    List<Integer> found = new ArrayList<>();
    for (int named : namesOf(stop)) {
      ranksFrom(named).keySet().forEach(other -> found.addAll(stops.withPlatforms(other)));
    }
    return found;
  }

  /** The rules for changing from one stop to another, most specific first. */
  List<Entry.Transfer> rules(int from, int to) {
    List<Integer> found = new ArrayList<>();
    for (int one : namesOf(from)) {
      for (int other : namesOf(to)) found.addAll(ranksFrom(one).getOrDefault(other, List.of()));
    }
    return found.isEmpty() ? List.of() : found.stream().sorted().map(ranked::get).toList();
  }

  private Map<Integer, List<Integer>> ranksFrom(int named) {
    return ranks.getOrDefault(named, Map.of());
  }

  /** A rule covers a stop if it names it, or its station. */
  private int[] namesOf(int stop) {
    int station = stops.station(stop);
    return station == stop ? new int[] {stop} : new int[] {stop, station};
  }
}
