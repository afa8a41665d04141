package meridian.transit.network;

import static meridian.rules.transit.Entry.NONE;
import static meridian.transit.ServiceDays.DAY_SECONDS;

import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import meridian.graph.BadInputException;
import meridian.graph.Numbers;
import meridian.rules.transit.Entry;
import meridian.rules.transit.TripReport;
import meridian.rules.transit.TripReport.Basis;
import meridian.rules.transit.TripReport.Call;
import meridian.rules.transit.TripReport.Kind;
import meridian.transit.ServiceDays;
import org.jspecify.annotations.Nullable;

/** Finds what one report means in a timetable, or says why it means nothing. */
final class Placer {
  private static final long LAST_SECOND = LocalDate.of(9999, 1, 1).toEpochDay() * DAY_SECONDS;

  private final Network network;
  private final Part part;
  private final TripReport report;
  private final long order;

  Placer(Network network, Part part, TripReport report, long order) {
    this.network = network;
    this.part = part;
    this.report = report;
    this.order = order;
  }

  /** Whether the timetable has the id by which the report is found. */
  boolean knowsIt() {
    if (isWhollyNew()) return part.stop(stopId(ownCalls().getFirst())) != NONE;
    return (report.trip().isEmpty() ? part.route(report.route()) : part.trip(report.trip()))
        != NONE;
  }

  private boolean isWhollyNew() {
    return report.kind() == Kind.ADDED && hasOwnTimes();
  }

  /** Throws {@link BadInputException} if the report does not fit. */
  Placement place() {
    String id = report.trip();
    if (isWhollyNew()) return added();
    if (knowsIt()) return planned(part.trip(id.isEmpty() ? byRoute().id() : id));
    if (id.isEmpty()) throw new BadInputException("it names neither a trip nor a known route");
    if (report.kind() == Kind.ADDED) {
      throw new BadInputException("an added trip needs two stops, each with a stop_id and a time");
    }
    if (report.kind() != Kind.CANCELLED) throw unknown("trip", id);
    int day = report.day().orElseGet(() -> localDay(report.madeAt()));
    return new Placement(order, unplanned(id, day, NONE), day, null, null);
  }

  static BadInputException unknown(String kind, String id) {
    return new BadInputException("unknown " + kind + " " + Numbers.shown(id));
  }

  private Placement.Subject unplanned(String trip, int day, int start) {
    return new Placement.Unplanned(part.lineage, trip, day, start);
  }

  private Entry.Trip byRoute() {
    List<Entry.Trip> fitting =
        part.tripsOf(part.route(report.route())).stream()
            .filter(trip -> report.direction().orElse(trip.direction()) == trip.direction())
            .filter(trip -> Arrays.binarySearch(trip.starts(), report.start().orElse(NONE)) >= 0)
            .filter(trip -> report.day().isPresent() && runs(trip, report.day().getAsInt()))
            .toList();
    if (fitting.size() != 1) {
      throw new BadInputException(
          "%d trips have this route_id, direction_id, start_time and start_date"
              .formatted(fitting.size()));
    }
    return fitting.getFirst();
  }

  private boolean runs(Entry.Trip trip, int day) {
    return ServiceDays.includes(part.timetable.calendars().get(trip.calendar()), day);
  }

  private Placement planned(int number) {
    Entry.Trip trip = part.timetable.trips().get(number);
    Entry.Pattern pattern = part.timetable.patterns().get(trip.pattern());
    Course course = network.schedules.get(part.courses[number]).course;
    // Older feeds call a duplicate an added trip, and give it the same id.
    boolean isCopy = report.kind() == Kind.DUPLICATED || report.kind() == Kind.ADDED;
    if (trip.repeats() && report.start().isEmpty()) {
      throw new BadInputException("a trip of frequencies.txt needs a start_time");
    }
    int start =
        isCopy || trip.repeats() ? report.start().orElse(trip.starts()[0]) : trip.starts()[0];
    String id = report.copy().isEmpty() ? trip.id() : report.copy();
    int place = isCopy ? NONE : course.placeOf(trip, start);
    Run plan =
        place != NONE
            ? course.planned()[place]
            : Run.of(
                unlisted(id, trip.headsign(), trip.route(), trip.pattern()),
                start,
                part.timetable.timings().get(trip.timing()).times(),
                pattern.doors(),
                false);
    boolean keepsCalls = report.kind() != Kind.CANCELLED && report.kind() != Kind.REROUTED;
    @Nullable Call[] calls = keepsCalls ? matched(pattern) : new Call[0];
    int day = day(trip, plan, calls, isCopy);
    Placement.Subject subject =
        place == NONE
            ? unplanned(id, day, id.equals(trip.id()) ? start : NONE)
            : new Placement.Planned(part.courses[number], place, day);
    if (report.kind() == Kind.CANCELLED) return new Placement(order, subject, day, null, null);
    if (report.kind() == Kind.REROUTED) return ofOwnCalls(subject, day, plan.trip(), number);

    byte[] doors = pattern.doors();
    // A copy is another vehicle, which no rule for the original names.
    int named = isCopy ? NONE : number;
    int[] berths =
        isCopy
            ? Arrays.stream(pattern.stops())
                .map(it -> network.berths.of(part.firstStop + it, trip.route(), NONE))
                .toArray()
            : course.berths();
    for (int i = 0; i < calls.length; i++) {
      Call call = calls[i];
      if (call == null) continue;
      if (call.skipped()) {
        doors = doors == pattern.doors() ? doors.clone() : doors;
        doors[i] = 0;
      } else if (!stopId(call).isEmpty() && stop(call) != network.berths.stop(berths[i])) {
        berths = berths == course.berths() ? berths.clone() : berths;
        berths[i] = network.berths.of(stop(call), trip.route(), named);
      }
    }
    long dayStart = ServiceDays.start(day, part.timetable.zone());
    int[] times = Forecast.times(plan, dayStart, report.delay().orElse(0), calls);
    boolean keepsCourse = place != NONE && berths == course.berths();
    return new Placement(
        order,
        subject,
        day,
        plan.reported(times, doors),
        keepsCourse ? null : new Course(part, berths, network.seats.of(part, named), new Run[0]));
  }

  private static Entry.Trip unlisted(String id, String headsign, int route, int pattern) {
    return new Entry.Trip(id, headsign, route, NONE, NONE, pattern, NONE, false, new int[0]);
  }

  private static String stopId(Call call) {
    return call.movedTo().isEmpty() ? call.stop() : call.movedTo();
  }

  private int stop(Call call) {
    int stop = part.stop(stopId(call));
    if (stop == NONE) throw unknown("stop", stopId(call));
    return stop;
  }

  /** The report of each of a pattern's calls. */
  private @Nullable Call[] matched(Entry.Pattern pattern) {
    @Nullable Call[] calls = new Call[pattern.stops().length];
    int next = 0;
    for (Call call : report.calls()) {
      int place = call.sequence() == NONE ? byStop(pattern, call, next) : bySequence(pattern, call);
      calls[place] = call;
      next = place + 1;
    }
    return calls;
  }

  private int bySequence(Entry.Pattern pattern, Call call) {
    int place = Arrays.binarySearch(pattern.sequences(), (int) call.sequence());
    if (place < 0) throw new BadInputException("the trip has no stop_sequence " + call.sequence());
    boolean namesStop = !call.stop().isEmpty() && call.movedTo().isEmpty();
    if (namesStop && !sharesStation(pattern.stops()[place], stop(call))) {
      throw new BadInputException(
          "the trip's stop_sequence %d is not at %s"
              .formatted(call.sequence(), Numbers.shown(call.stop())));
    }
    return place;
  }

  /** A trip may pass a stop twice, so the search goes on from the last report's call. */
  private int byStop(Entry.Pattern pattern, Call call, int next) {
    int stop = stop(call);
    int samePlace = NONE;
    int count = pattern.stops().length;
    // A lone arrival at the stop where a loop begins and ends is at its end.
    boolean onlyArrives = Forecast.isKnown(call.arrival()) && !Forecast.isKnown(call.departure());
    int first = onlyArrives && report.calls().size() == 1 ? 1 : next;
    for (int i = 0; i < count; i++) {
      int place = (first + i) % count;
      if (part.firstStop + pattern.stops()[place] == stop) return place;
      if (samePlace == NONE && sharesStation(pattern.stops()[place], stop)) samePlace = place;
    }
    if (samePlace != NONE) return samePlace;
    throw new BadInputException("the trip does not call at " + Numbers.shown(stopId(call)));
  }

  private boolean sharesStation(int ownStop, int stop) {
    return network.stops.station(part.firstStop + ownStop) == network.stops.station(stop);
  }

  /** The stated day, or else the one whose run is nearest to the report's times. */
  private int day(Entry.Trip trip, Run plan, @Nullable Call[] calls, boolean isCopy) {
    if (report.day().isPresent()) {
      int day = report.day().getAsInt();
      if (isCopy || runs(trip, day)) return day;
      throw new BadInputException("the trip does not run on " + LocalDate.ofEpochDay(day));
    }
    long instant = report.madeAt();
    int first = plan.time(0);
    int last = plan.end();
    for (int i = calls.length - 1; i >= 0; i--) {
      Call call = calls[i];
      if (call != null && instantOf(call).basis() == Basis.EPOCH) {
        instant = instantOf(call).seconds();
        first = plan.time(2 * i);
        last = first;
      }
    }
    int nearest = NONE;
    long leastGap = DAY_SECONDS;
    int today = localDay(instant);
    for (int day = today - last / DAY_SECONDS - 2; day <= today + 1; day++) {
      long second = instant - ServiceDays.start(day, part.timetable.zone());
      long gap = Math.abs(second - Math.clamp(second, first, last));
      if (gap < leastGap && (isCopy || runs(trip, day))) {
        nearest = day;
        leastGap = gap;
      }
    }
    if (nearest != NONE) return nearest;
    throw new BadInputException(
        "the trip does not run within a day of the report; give start_date");
  }

  private int localDay(long instant) {
    if (instant < 0 || instant > LAST_SECOND) {
      throw new BadInputException(instant + " is no time in seconds since 1970");
    }
    return (int)
        LocalDate.ofInstant(Instant.ofEpochSecond(instant), part.timetable.zone()).toEpochDay();
  }

  private static TripReport.Moment instantOf(Call call) {
    return call.arrival().basis() == Basis.EPOCH ? call.arrival() : call.departure();
  }

  private List<Call> ownCalls() {
    return report.calls().stream()
        .filter(call -> !stopId(call).isEmpty() && instantOf(call).basis() == Basis.EPOCH)
        .toList();
  }

  private boolean hasOwnTimes() {
    return ownCalls().size() >= 2;
  }

  private Placement added() {
    if (report.trip().isEmpty()) throw new BadInputException("an added trip needs a trip_id");
    int day = localDay(instantOf(ownCalls().getFirst()).seconds());
    return ofOwnCalls(
        unplanned(report.trip(), report.day().orElse(day), NONE),
        day,
        unlisted(report.trip(), "", part.route(report.route()), NONE),
        NONE);
  }

  private Placement ofOwnCalls(Placement.Subject subject, int day, Entry.Trip trip, int number) {
    if (!hasOwnTimes()) {
      throw new BadInputException("a replacement needs two stops, each with a stop_id and a time");
    }
    List<Call> calls = ownCalls();
    long dayStart = ServiceDays.start(day, part.timetable.zone());
    int[] berths = new int[calls.size()];
    int[] times = new int[2 * calls.size()];
    int floor = Integer.MIN_VALUE;
    for (int i = 0; i < calls.size(); i++) {
      Call call = calls.get(i);
      berths[i] = network.berths.of(stop(call), trip.route(), number);
      var departure = call.departure().basis() == Basis.EPOCH ? call.departure() : call.arrival();
      times[2 * i] = Math.max(floor, Forecast.checked(instantOf(call).seconds() - dayStart));
      floor = Math.max(times[2 * i], Forecast.checked(departure.seconds() - dayStart));
      times[2 * i + 1] = floor;
    }
    byte[] doors = new byte[calls.size()];
    Arrays.fill(doors, (byte) (Entry.Pattern.BOARD | Entry.Pattern.ALIGHT));
    return new Placement(
        order,
        subject,
        day,
        Run.of(trip, 0, times, doors, true),
        new Course(part, berths, network.seatsOfReplacement(part, number, berths), new Run[0]));
  }
}
