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

  /** For each stop that rules name, the rules from it to each other one, most specific first. */
  private final Map<Integer, Map<Integer, List<Entry.Transfer>>> rules = new HashMap<>();

  Berths(List<Part> parts, Stops stops) {
    stopCount = stops.count();
    for (Part part : parts) {
      part.timetable.transfers().stream()
          .sorted(Comparator.comparingInt(rule -> -specificity(rule, part)))
          .forEach(rule -> add(rule, part, stops));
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

  private void add(Entry.Transfer rule, Part part, Stops stops) {
    for (int from : stops.withPlatforms(part.firstStop + rule.from().stop())) {
      singleOut(from, rule.from(), part);
      for (int to : stops.withPlatforms(part.firstStop + rule.to().stop())) {
        singleOut(to, rule.to(), part);
        rulesOf(from, to).add(rule);
        rulesOf(to, from);
      }
    }
  }

  private List<Entry.Transfer> rulesOf(int from, int to) {
    return rules
        .computeIfAbsent(from, _ -> new HashMap<>())
        .computeIfAbsent(to, _ -> new ArrayList<>());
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

  /** The rules for changing from a stop. It has a key for every stop with rules either way. */
  Map<Integer, List<Entry.Transfer>> rulesFrom(int stop) {
    return rules.getOrDefault(stop, Map.of());
  }
}
