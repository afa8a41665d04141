package meridian.transit;

import java.time.ZoneId;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.rules.transit.Entry;

/** One feed's plan. Each pattern's signs have the pattern's place. */
public record Timetable(
    String name,
    ZoneId zone,
    List<Entry.Stop> stops,
    List<Entry.Route> routes,
    List<Entry.Calendar> calendars,
    List<Entry.Pattern> patterns,
    List<Signs> signs,
    List<Entry.Timing> timings,
    List<Entry.Trip> trips,
    List<Entry.Transfer> transfers) {

  /** The seconds of an assured transfer in which the rider stays in the vehicle. */
  public static final int IN_SEAT = -2;

  public static Timetable of(String name, ZoneId zone, List<Entry> entries) {
    List<Entry.Pattern> stored = only(Entry.Pattern.class, entries);
    return new Timetable(
        name,
        zone,
        only(Entry.Stop.class, entries),
        only(Entry.Route.class, entries),
        only(Entry.Calendar.class, entries),
        stored.stream().map(Signs::takenFrom).toList(),
        stored.stream().map(Signs::in).toList(),
        only(Entry.Timing.class, entries),
        only(Entry.Trip.class, entries),
        only(Entry.Transfer.class, entries));
  }

  private static <T> List<T> only(Class<T> kind, List<Entry> entries) {
    return entries.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  public List<Entry> entries() {
    List<Entry.Pattern> stored =
        IntStream.range(0, patterns.size())
            .mapToObj(i -> signs.get(i).addedTo(patterns.get(i)))
            .toList();
    return Stream.of(stops, routes, calendars, stored, timings, trips, transfers)
        .<Entry>flatMap(List::stream)
        .toList();
  }
}
