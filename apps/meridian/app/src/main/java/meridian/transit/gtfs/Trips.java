package meridian.transit.gtfs;

import com.carrotsearch.hppc.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.graph.BadInputException;
import meridian.graph.Numbers;
import meridian.rules.transit.Entry;
import meridian.transit.ServiceDays;
import meridian.transit.Signs;
import org.jspecify.annotations.Nullable;

/** Reads trips.txt, stop_times.txt and frequencies.txt. Trips share what they have in common. */
final class Trips {
  private static final String FILE = "trips.txt";
  private static final String FREQUENCIES = "frequencies.txt";
  private static final String ID = "trip_id";
  private static final int MOST_REPEATS = 20_000_000;

  private record Draft(
      String id,
      long line,
      String headsign,
      int route,
      int direction,
      int calendar,
      TripCalls calls,
      IntArrayList repeats) {}

  final List<Entry.Trip> all = new ArrayList<>();
  final List<Entry.Pattern> patterns = new ArrayList<>();
  final List<Signs> signs = new ArrayList<>();
  final List<Entry.Timing> timings = new ArrayList<>();

  private final FeedFiles files;
  private final Stops stops;
  private final Ids ids;
  private final List<Draft> drafts = new ArrayList<>();
  private final Map<String, Integer> kept = new HashMap<>();
  private final Map<List<Object>, Integer> patternNumbers = new HashMap<>();
  private final Map<IntBuffer, Integer> timingNumbers = new HashMap<>();
  private final Map<String, Integer> signNumbers = new HashMap<>();
  private final List<String> signTexts = new ArrayList<>();
  private int repeatCount;
  private int badTimesCount;
  private TripCalls.@Nullable BadTimesException firstBadTimes;

  Trips(FeedFiles files, Stops stops, Ids routes, Calendars calendars) {
    this.files = files;
    this.stops = stops;
    ids = new Ids(files, FILE);
    files.read(
        FILE,
        List.of(ID, "route_id", "service_id"),
        row -> {
          if (!ids.define(row, ID)) return;
          drafts.add(
              new Draft(
                  row.text(ID),
                  row.line(),
                  row.text("trip_headsign").intern(),
                  routes.require(row, "route_id"),
                  row.numberOr(Entry.NONE, "direction_id", Integer.MAX_VALUE),
                  calendars.ids.require(row, "service_id"),
                  new TripCalls(),
                  new IntArrayList(0)));
        });
    files.read(TripCalls.FILE, List.of(ID, "stop_id", "stop_sequence"), this::addCall);
    files.readIfThere(
        FREQUENCIES, List.of(ID, "start_time", "end_time", "headway_secs"), this::addRepeats);
    drafts.forEach(this::finish);
    // Many such trips are a fault of the whole export, which must not replace a sound timetable.
    if (firstBadTimes != null
        && (all.isEmpty() || badTimesCount > Math.max(1, drafts.size() / 20))) {
      throw files.bad(
          TripCalls.FILE,
          firstBadTimes.line,
          "%s (%,d of %,d trips have bad times)"
              .formatted(firstBadTimes.getMessage(), badTimesCount, drafts.size()));
    }
    if (all.isEmpty()) throw files.bad(TripCalls.FILE + " gives no trip two stops");
    checkDays(calendars.all().stream().map(ServiceDays::hasDay).toList());
  }

  /** A service_id that is spelt in two ways leaves its trips without a day. */
  private void checkDays(List<Boolean> hasDay) {
    List<Draft> idle = drafts.stream().filter(it -> !hasDay.get(it.calendar())).toList();
    if (all.stream().noneMatch(it -> hasDay.get(it.calendar()))) {
      throw files.bad(
          FILE,
          idle.getFirst().line(),
          "no trip ever runs, since the calendars give their service_id no day");
    }
    idle.forEach(it ->
        files.remark(
            FILE, it.line(), "the calendars give this service_id no day, so the trip never runs"));
  }

  /** A trip's place in {@link #all}, if it has one. */
  int find(String id) {
    return kept.getOrDefault(id, Entry.NONE);
  }

  private void addCall(Row row) {
    Draft trip = drafts.get(ids.require(row, ID));
    if (row.has("start_pickup_drop_off_window")) {
      files.remark(TripCalls.FILE, row.line(), "service on demand is left out");
      return;
    }
    int stop = stops.ids.require(row, "stop_id");
    if (stops.all.get(stop).isStation()) {
      files.remark(TripCalls.FILE, row.line(), "stop_id names a station, which is taken as a stop");
    }
    String sign = row.text("stop_headsign");
    trip.calls()
        .add(
            row,
            stop,
            signNumbers.computeIfAbsent(
                sign.equals(trip.headsign()) ? "" : sign, text -> append(text, signTexts)));
  }

  private void addRepeats(Row row) {
    Draft trip = drafts.get(ids.require(row, ID));
    int first = row.time("start_time");
    int end = row.time("end_time");
    int headway = row.number("headway_secs", 1, 100 * ServiceDays.DAY_SECONDS);
    if (end < first) {
      throw new BadInputException(
          "end_time %s is before start_time; after midnight, write 24:00:00 and later"
              .formatted(Numbers.shown(row.text("end_time"))));
    }
    // Some feeds give a single departure by two equal times.
    for (int start = first; start < end || start == first; start += headway) {
      trip.repeats().add(start);
      if (++repeatCount > MOST_REPEATS) {
        throw new BadInputException("the headways make over %,d trips".formatted(MOST_REPEATS));
      }
    }
  }

  private void finish(Draft draft) {
    Entry.Pattern pattern = draft.calls().pattern(files);
    if (pattern.stops().length < 2) {
      files.remark(FILE, draft.line(), "a trip with fewer than two stops is left out");
      return;
    }
    int[] times;
    try {
      times = draft.calls().times(files, stops.all);
    } catch (TripCalls.BadTimesException e) {
      files.remark(TripCalls.FILE, e.line, e.getMessage() + ", so the trip is left out");
      if (badTimesCount++ == 0) firstBadTimes = e;
      return;
    }
    int start = times[1];
    Arrays.setAll(times, i -> times[i] - start);
    boolean repeats = !draft.repeats().isEmpty();
    Signs shown = draft.calls().signs(signTexts);
    List<Object> calls =
        List.of(
            IntBuffer.wrap(pattern.stops()),
            IntBuffer.wrap(pattern.sequences()),
            ByteBuffer.wrap(pattern.doors()),
            shown);
    kept.put(draft.id(), all.size());
    all.add(
        new Entry.Trip(
            draft.id(),
            draft.headsign(),
            draft.route(),
            draft.direction(),
            draft.calendar(),
            patternNumbers.computeIfAbsent(
                calls,
                _ -> {
                  signs.add(shown);
                  return append(pattern, patterns);
                }),
            timingNumbers.computeIfAbsent(
                IntBuffer.wrap(times), _ -> append(new Entry.Timing(times), timings)),
            repeats,
            repeats
                ? Arrays.stream(draft.repeats().toArray()).sorted().distinct().toArray()
                : new int[] {start}));
  }

  private static <T> int append(T item, List<T> items) {
    items.add(item);
    return items.size() - 1;
  }
}
