package meridian.transit.network;

import com.carrotsearch.hppc.LongObjectHashMap;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import meridian.heap.Spares;
import meridian.rules.transit.Entry;
import meridian.transit.Timetable;
import org.jspecify.annotations.Nullable;

/** Some timetables as one whole, as they are planned. Any thread may read it. */
public final class Network {
  /** Some feeds have no stations, so stops this close count as platforms of one. */
  private static final int PLATFORMS_METRES = 200;

  public final List<Part> parts = new ArrayList<>();
  public final Stops stops;
  public final Berths berths;
  public final Seats seats;
  public final Links links;
  final List<Schedule> schedules = new ArrayList<>();
  final Visits visits;
  private final Spares.Group spares;

  final LongObjectHashMap<Part> partsByLineage = new LongObjectHashMap<>();

  /** Takes the timetables by their lineages. */
  public Network(Map<Long, Timetable> timetables, Spares spares) {
    this.spares = spares.group();
    int firstStop = 0;
    for (var each : timetables.entrySet()) {
      parts.add(new Part(each.getValue(), each.getKey(), firstStop));
      partsByLineage.put(each.getKey(), parts.getLast());
      firstStop += each.getValue().stops().size();
    }
    stops = new Stops(parts);
    berths = new Berths(parts, stops);
    seats = new Seats(parts, stops);
    links = new Links(stops, berths, this.spares);
    parts.forEach(this::addCourses);
    visits = new Visits(schedules, 0);
  }

  public @Nullable Part partOf(long lineage) {
    return partsByLineage.get(lineage);
  }

  /** Gives up its spares, which would keep it in memory. It can still be searched. */
  public void retire() {
    spares.close();
  }

  /** Where vehicles call at a stop or station. Some feeds have them call at the station itself. */
  public List<Integer> platforms(int stop) {
    List<Integer> all = stops.withPlatforms(stop);
    boolean isServed = Arrays.stream(berths.at(stop)).anyMatch(it -> visits.at(it).length > 0);
    return isServed || all.size() == 1 ? all : all.stream().filter(it -> it != stop).toList();
  }

  /** A trip that takes another way goes on as the next only where it still ends as planned. */
  Seats.Ends seatsOfReplacement(Part part, int trip, int[] calls) {
    if (trip == Entry.NONE) return Seats.Ends.NEITHER;
    Course plan = schedules.get(part.courses[trip]).course;
    int[] planned = plan.berths();
    return new Seats.Ends(
        isOnePlace(planned[0], calls[0]) ? plan.seats().first() : Entry.NONE,
        isOnePlace(planned[planned.length - 1], calls[calls.length - 1])
            ? plan.seats().last()
            : Entry.NONE);
  }

  private boolean isOnePlace(int berth, int otherBerth) {
    int one = berths.stop(berth);
    int other = berths.stop(otherBerth);
    return stops.station(one) == stops.station(other)
        || stops.position(one).metresTo(stops.position(other)) <= PLATFORMS_METRES;
  }

  private record Calls(IntBuffer berths, Seats.Ends seats) {}

  private record Draft(int number, List<Run> runs) {}

  private void addCourses(Part part) {
    Timetable timetable = part.timetable;
    Map<Calls, Draft> drafts = new LinkedHashMap<>();
    for (int number = 0; number < timetable.trips().size(); number++) {
      Entry.Trip trip = timetable.trips().get(number);
      Entry.Pattern pattern = timetable.patterns().get(trip.pattern());
      int[] calls = new int[pattern.stops().length];
      for (int call = 0; call < calls.length; call++) {
        calls[call] = berths.of(part.firstStop + pattern.stops()[call], trip.route(), number);
      }
      Draft draft =
          drafts.computeIfAbsent(
              new Calls(IntBuffer.wrap(calls), seats.of(part, number)),
              _ -> new Draft(schedules.size() + drafts.size(), new ArrayList<>()));
      part.courses[number] = draft.number();
      int[] times = timetable.timings().get(trip.timing()).times();
      for (int start : trip.starts()) {
        draft.runs().add(Run.of(trip, start, times, pattern.doors(), false));
      }
    }
    drafts.forEach((calls, draft) -> {
      draft.runs().sort(Comparator.comparingInt(Run::start));
      schedules.add(
          Schedule.planned(
              new Course(
                  part, calls.berths().array(), calls.seats(), draft.runs().toArray(Run[]::new)),
              spares));
    });
  }
}
