package meridian.transit.network;

import static meridian.rules.transit.Entry.NONE;
import static meridian.transit.ServiceDays.DAY_SECONDS;

import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import meridian.graph.BadInputException;
import meridian.graph.Numbers;
import meridian.rules.transit.Entry;
import meridian.rules.transit.TripReport;
import meridian.rules.transit.TripReport.Basis;
import meridian.rules.transit.TripReport.Call;
import meridian.rules.transit.TripReport.Kind;
import meridian.transit.CallCodes;
import meridian.transit.ServiceDays;
import org.jspecify.annotations.Nullable;

/**
 * Finds what one report means in a timetable, or says why it means nothing. It names the run, takes
 * its calls from the plan or else from the report, and lays times and doors over them. Services
 * read reports in any order, so what depends on other reports is left to {@link Intake}.
 */
final class Placer {
  private static final long LAST_SECOND = LocalDate.of(9999, 1, 1).toEpochDay() * DAY_SECONDS;
  private static final int HOUR = 3600;

  /** A start_time that is further from a planned one is another run's. */
  static final int MOST_START_ERROR = HOUR / 2;

  /** Times that are further from a run's are another day's. */
  private static final int MOST_EARLY = 12 * HOUR;

  private static final int MOST_LATE = 20 * HOUR;

  /** How long after its end yesterday's run is taken to be meant, and not today's. */
  private static final int LINGERS = 3 * HOUR;

  /** An instant, and the seconds of its day between which the plan has it. */
  private record Clue(long instant, int first, int last, boolean isStated) {
    long lateness(long dayStart) {
      return instant - dayStart - Math.clamp(instant - dayStart, first, last);
    }
  }

  private final Network network;
  private final Part part;
  private final TripReport report;
  private final long order;

  /** After {@link #place}: the planned call of each reported one, if it keeps to a plan's. */
  private int[] places = {};

  private boolean isWhole = true;

  Placer(Network network, Part part, TripReport report, long order) {
    this.network = network;
    this.part = part;
    this.report = report;
    this.order = order;
  }

  /** Whether the timetable has the id by which the report is found. */
  boolean knowsIt() {
    if (report.kind() == Kind.ADDED) {
      OwnCalls own = OwnCalls.of(report);
      if (own.makeATrip()) return part.stop(Passes.stopId(own.calls().getFirst())) != NONE;
    }
    return (report.trip().isEmpty() ? part.route(report.route()) : part.trip(report.trip()))
        != NONE;
  }

  /** Throws {@link BadInputException} if the report does not fit. */
  Placement place() {
    String id = report.trip();
    int number = number();
    if (number != NONE) return ofTrip(number);
    if (report.kind() == Kind.ADDED) return added(NONE);
    if (id.isEmpty()) throw new BadInputException("it names neither a trip nor a known route");
    if (report.kind() != Kind.CANCELLED) throw unknown("trip", id);
    int day = report.day().orElseGet(() -> localDay(report.madeAt()));
    return new Placement(order, unplanned(id, day, NONE), day, null, null, null);
  }

  /** After {@link #place}: whether it has used every call. */
  boolean isWhole() {
    return isWhole;
  }

  /** After {@link #place}: the calls in a form that a service of 0.7.0 can place too. */
  List<Call> callsToStore() {
    List<Call> calls = report.calls();
    if (places.length == 0 || calls.stream().noneMatch(CallCodes::needsSequence)) return calls;
    int[] sequences = patternOf(part.timetable.trips().get(number())).sequences();
    return IntStream.range(0, places.length)
        .mapToObj(i -> CallCodes.withSequence(calls.get(i), sequences[places[i]]))
        .toList();
  }

  static BadInputException unknown(String kind, String id) {
    return new BadInputException("unknown " + kind + " " + Numbers.shown(id));
  }

  /**
   * Whether a start_time is a trip's own, by its first arrival or departure, on any day's clock.
   */
  static boolean startsAt(Part part, Entry.Trip trip, int start) {
    if (trip.repeats()) return Arrays.binarySearch(trip.starts(), start) >= 0;
    int off = (start - trip.starts()[0]) % DAY_SECONDS;
    return off == 0 || off == part.timetable.timings().get(trip.timing()).times()[0];
  }

  private Placement.Subject unplanned(String trip, int day, int start) {
    return new Placement.Unplanned(part.lineage, trip, day, start);
  }

  /** The timetable's trip that the report is about, or copies. */
  private int number() {
    if (!report.trip().isEmpty()) return part.trip(report.trip());
    return part.route(report.route()) == NONE ? NONE : part.trip(byRoute().id());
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

  private Entry.Pattern patternOf(Entry.Trip trip) {
    return part.timetable.patterns().get(trip.pattern());
  }

  /** Older feeds call a copy an added trip, and give it the original's id. */
  private boolean isExtra(Entry.Trip trip) {
    if (report.kind() == Kind.DUPLICATED || report.kind() == Kind.ADDED) return true;
    return !report.copy().isEmpty()
        || (report.kind() == Kind.CANCELLED
            && !trip.repeats()
            && !startsAt(part, trip, report.start().orElse(trip.starts()[0])));
  }

  private Placement ofTrip(int number) {
    Entry.Trip trip = part.timetable.trips().get(number);
    if (report.kind() == Kind.ADDED && goesItsOwnWay(trip)) return added(number);
    boolean keepsCalls = report.kind() != Kind.CANCELLED && report.kind() != Kind.REROUTED;
    Passes passes = keepsCalls ? new Passes(network.stops, part, patternOf(trip), report) : null;
    boolean isExtra = isExtra(trip);
    int start = start(trip, isExtra, passes);
    String id = report.copy().isEmpty() ? trip.id() : report.copy();
    Course course = network.schedules.get(part.courses[number]).course;
    int place = isExtra ? NONE : course.placeOf(trip, start);
    Run plan =
        place != NONE
            ? course.planned()[place]
            : Run.of(
                unlisted(id, trip.headsign(), trip.route(), trip.pattern()),
                start,
                part.timetable.timings().get(trip.timing()).times(),
                patternOf(trip).doors(),
                false);
    int day = day(trip, clue(plan, passes), isExtra);
    Placement.Subject subject =
        place == NONE
            ? unplanned(id, day, id.equals(trip.id()) ? start : NONE)
            : new Placement.Planned(part.courses[number], place, day);
    int slot = place == NONE && !isExtra ? course.placeOf(trip, nearestStart(trip, start)) : NONE;
    var displaced = slot == NONE ? null : new Placement.Planned(part.courses[number], slot, day);
    if (report.kind() == Kind.CANCELLED) {
      return new Placement(order, subject, day, null, null, displaced);
    }
    // An extra run is another vehicle, which no rule for the original names.
    int named = isExtra ? NONE : number;
    if (passes == null) {
      return ofOwnCalls(
          subject, day, unlisted(id, trip.headsign(), trip.route(), NONE), named, displaced);
    }

    places = passes.places(plan, dayStart(day));
    @Nullable Call[] calls = new Call[course.berths().length];
    for (int i = 0; i < places.length; i++) calls[places[i]] = report.calls().get(i);
    int[] planned =
        isExtra
            ? Arrays.stream(patternOf(trip).stops())
                .map(it -> network.berths.of(part.firstStop + it, trip.route(), NONE))
                .toArray()
            : course.berths();
    int[] berths = moved(planned, calls, trip.route(), named);
    boolean keepsCourse = place != NONE && berths == course.berths();
    Course detour =
        keepsCourse ? null : new Course(part, berths, network.seats.of(part, named), new Run[0]);
    var twin = report.kind() == Kind.DUPLICATED ? unplanned(trip.id(), day, start) : null;
    return new Placement(order, subject, day, live(plan, day, calls), detour, displaced, twin);
  }

  /** Whether an added trip shares no more than its id with a planned one. */
  private boolean goesItsOwnWay(Entry.Trip trip) {
    if (!OwnCalls.of(report).makeATrip()) return false;
    if (!report.copy().isEmpty()) return true;
    try {
      return !new Passes(network.stops, part, patternOf(trip), report).areInOrder();
    } catch (BadInputException _) {
      return true;
    }
  }

  private int start(Entry.Trip trip, boolean isExtra, @Nullable Passes passes) {
    if (!isExtra && !trip.repeats()) return trip.starts()[0];
    if (report.start().isPresent()) return report.start().getAsInt();
    int timed = firstTimed();
    if (report.kind() == Kind.DUPLICATED && report.copy().isEmpty()) {
      throw new BadInputException("a duplicated trip needs trip_properties");
    }
    if (!isExtra || passes == null || timed == NONE) {
      if (!trip.repeats()) return trip.starts()[0];
      throw new BadInputException("a trip of frequencies.txt needs a start_time");
    }
    Call call = report.calls().get(timed);
    int[] times = part.timetable.timings().get(trip.timing()).times();
    int event = 2 * passes.first(timed) + timedEvent(call);
    long leaves = CallCodes.moment(call, event).seconds() - times[event];
    return Forecast.checked(leaves - dayStart(report.day().orElseGet(() -> localDay(leaves))));
  }

  /** The planned start for which a vehicle that keeps only a headway stands, if any. */
  private static int nearestStart(Entry.Trip trip, int start) {
    int[] starts = trip.starts();
    int reach = MOST_START_ERROR;
    int nearest = starts[0];
    if (starts.length > 1) {
      int after = Math.clamp(-Arrays.binarySearch(starts, start) - 1, 1, starts.length - 1);
      reach = Math.min(reach, (starts[after] - starts[after - 1]) / 2);
      nearest = starts[start - starts[after - 1] <= starts[after] - start ? after - 1 : after];
    }
    return Math.abs(start - nearest) <= reach ? nearest : NONE;
  }

  private static Entry.Trip unlisted(String id, String headsign, int route, int pattern) {
    return new Entry.Trip(id, headsign, route, NONE, NONE, pattern, NONE, false, new int[0]);
  }

  /** The same array, unless a call is at another stop. */
  private int[] moved(int[] planned, @Nullable Call[] calls, int route, int number) {
    int[] berths = planned;
    for (int i = 0; i < calls.length; i++) {
      Call call = calls[i];
      if (call == null || call.skipped() || Passes.stopId(call).isEmpty()) continue;
      int stop = Passes.stop(part, Passes.stopId(call));
      if (stop != network.berths.stop(planned[i])) {
        berths = berths == planned ? berths.clone() : berths;
        berths[i] = network.berths.of(stop, route, number);
      }
    }
    return berths;
  }

  private Run live(Run plan, int day, @Nullable Call[] calls) {
    byte[] doors = plan.doors();
    for (int i = 0; i < calls.length; i++) {
      Call call = calls[i];
      byte now = call == null ? doors[i] : CallCodes.doors(call, doors[i]);
      if (now != doors[i]) {
        doors = doors == plan.doors() ? doors.clone() : doors;
        doors[i] = now;
      }
    }
    return plan.reported(
        Forecast.times(plan, dayStart(day), report.delay().orElse(0), calls), doors);
  }

  private Clue clue(Run plan, @Nullable Passes passes) {
    int timed = firstTimed();
    if (timed != NONE && passes != null) {
      Call call = report.calls().get(timed);
      int side = timedEvent(call);
      return new Clue(
          CallCodes.moment(call, side).seconds(),
          plan.time(2 * passes.first(timed) + side),
          plan.time(2 * passes.last(timed) + side),
          true);
    }
    if (report.kind() == Kind.REROUTED) {
      return new Clue(ownCalls().start(), plan.time(0), plan.time(0), true);
    }
    long delay = Math.max(0, report.delay().orElse(0));
    for (Call call : report.calls()) {
      var moment = Forecast.isKnown(call.arrival()) ? call.arrival() : call.departure();
      if (moment.basis() == Basis.PLAN) delay = Math.max(delay, moment.seconds());
    }
    return new Clue(
        report.madeAt(), plan.time(0), plan.end() + Math.clamp(delay, 0, MOST_EARLY), false);
  }

  /** The stated day, or else the one whose run is nearest to the report's times. */
  private int day(Entry.Trip trip, Clue clue, boolean isExtra) {
    if (report.day().isPresent()) {
      int day = report.day().getAsInt();
      if (!isExtra && !runs(trip, day)) {
        throw new BadInputException("the trip does not run on " + LocalDate.ofEpochDay(day));
      }
      long late = clue.isStated() ? Forecast.checked(clue.lateness(dayStart(day))) : 0;
      if (late < -MOST_EARLY || (late > MOST_LATE && (isExtra || runs(trip, day + 1)))) {
        throw new BadInputException("its times are those of another day than its start_date");
      }
      return day;
    }
    int nearest = NONE;
    long leastGap = DAY_SECONDS;
    int today = localDay(clue.instant());
    for (int day = today - clue.last() / DAY_SECONDS - 2; day <= today + 1; day++) {
      long gap = Math.abs(clue.lateness(dayStart(day)));
      boolean isOver = !clue.isStated() && day == today && leastGap > LINGERS;
      if ((gap < leastGap || isOver) && (isExtra || runs(trip, day))) {
        nearest = day;
        leastGap = gap;
      }
    }
    if (nearest != NONE) return nearest;
    throw new BadInputException(
        "the trip does not run within a day of the report; give start_date");
  }

  private long dayStart(int day) {
    return ServiceDays.start(day, part.timetable.zone());
  }

  private int localDay(long instant) {
    if (instant < 0 || instant > LAST_SECOND) {
      throw new BadInputException(instant + " is no time in seconds since 1970");
    }
    return (int)
        LocalDate.ofInstant(Instant.ofEpochSecond(instant), part.timetable.zone()).toEpochDay();
  }

  /** The first of the report's calls that has a time of day. */
  private int firstTimed() {
    for (int i = 0; i < report.calls().size(); i++) {
      Call call = report.calls().get(i);
      if (CallCodes.moment(call, timedEvent(call)).basis() == Basis.EPOCH) return i;
    }
    return NONE;
  }

  private static int timedEvent(Call call) {
    return call.arrival().basis() == Basis.EPOCH ? 0 : 1;
  }

  private OwnCalls ownCalls() {
    OwnCalls own = OwnCalls.of(report);
    if (!own.makeATrip()) throw OwnCalls.lacking();
    return own;
  }

  /** Takes the planned trip whose id it shares, if any. Several runs may then have that id. */
  private Placement added(int namesake) {
    if (report.trip().isEmpty()) throw new BadInputException("an added trip needs a trip_id");
    long leaves = ownCalls().start();
    int day = localDay(leaves);
    int named = report.day().orElse(day);
    int route = part.route(report.route());
    int start = NONE;
    if (namesake != NONE) {
      start = report.start().orElse(Forecast.checked(leaves - dayStart(named)));
      if (route == NONE) route = part.timetable.trips().get(namesake).route();
    }
    return ofOwnCalls(
        unplanned(report.trip(), named, start),
        day,
        unlisted(report.trip(), "", route, NONE),
        NONE,
        null);
  }

  private Placement ofOwnCalls(
      Placement.Subject subject,
      int day,
      Entry.Trip trip,
      int number,
      Placement.@Nullable Planned displaced) {
    OwnCalls own = ownCalls();
    isWhole = own.isWhole();
    int[] berths =
        own.calls().stream()
            .mapToInt(it -> Passes.stop(part, Passes.stopId(it)))
            .map(stop -> network.berths.of(stop, trip.route(), number))
            .toArray();
    Run run = live(own.plan(trip, dayStart(day)), day, own.calls().toArray(Call[]::new));
    if (!own.areScheduled()) run = Run.of(trip, run.start(), run.times(), run.doors(), true);
    var course =
        new Course(part, berths, network.seatsOfReplacement(part, number, berths), new Run[0]);
    return new Placement(order, subject, day, run, course, displaced);
  }
}
