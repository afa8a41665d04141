package meridian.transit.network;

import static meridian.rules.transit.Entry.NONE;

import com.carrotsearch.hppc.ObjectIntHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import meridian.rules.transit.Entry;
import meridian.transit.Timetable;
import org.jspecify.annotations.Nullable;

/** One of a network's timetables, with its ids. Its stops have the network's numbers. */
public final class Part {
  public final Timetable timetable;
  final long lineage;
  final int firstStop;
  private final ObjectIntHashMap<String> stops;
  private final ObjectIntHashMap<String> routes;
  private final ObjectIntHashMap<String> trips;
  private final Map<Integer, List<Entry.Trip>> tripsByRoute;

  /** Each trip's course, by the network's numbers. */
  final int[] courses;

  Part(Timetable timetable, long lineage, int firstStop) {
    this.lineage = lineage;
    this.timetable = timetable;
    this.firstStop = firstStop;
    stops = numbered(timetable.stops(), Entry.Stop::id, firstStop);
    routes = numbered(timetable.routes(), Entry.Route::id, 0);
    trips = numbered(timetable.trips(), Entry.Trip::id, 0);
    tripsByRoute = timetable.trips().stream().collect(Collectors.groupingBy(Entry.Trip::route));
    courses = new int[timetable.trips().size()];
  }

  private static <T> ObjectIntHashMap<String> numbered(
      List<T> items, Function<T, String> id, int first) {
    var numbers = new ObjectIntHashMap<String>(items.size());
    items.forEach(item -> numbers.put(id.apply(item), first + numbers.size()));
    return numbers;
  }

  public String name() {
    return timetable.name();
  }

  int stop(String id) {
    return stops.getOrDefault(id, NONE);
  }

  int route(String id) {
    return routes.getOrDefault(id, NONE);
  }

  int trip(String id) {
    return trips.getOrDefault(id, NONE);
  }

  /** Its own copy of a trip's id, for the next edition to share. */
  public @Nullable String ownTripId(String id) {
    int number = trip(id);
    return number == NONE ? null : timetable.trips().get(number).id();
  }

  List<Entry.Trip> tripsOf(int route) {
    return tripsByRoute.getOrDefault(route, List.of());
  }
}
