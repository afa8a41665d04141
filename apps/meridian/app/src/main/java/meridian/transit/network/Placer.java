package meridian.transit.network;

import static meridian.rules.transit.Entry.NONE;
import static meridian.transit.ServiceDays.DAY_SECONDS;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import meridian.graph.BadInputException;
import meridian.graph.Numbers;
import meridian.rules.transit.Entry;
import meridian.rules.transit.TripReport;
import meridian.rules.transit.TripReport.Basis;
import meridian.rules.transit.TripReport.Call;
import meridian.rules.transit.TripReport.Kind;
import meridian.transit.ServiceDays;
import org.jspecify.annotations.Nullable;

/** Finds what one report means in a network, or says why it means nothing. */
final class Placer {
  private static final long LAST_SECOND = LocalDate.of(9999, 1, 1).toEpochDay() * DAY_SECONDS;

  private final Network network;
  private final TripReport report;
  private final long order;

  private Placer(Network network, TripReport report, long order) {
    this.network = network;
    this.report = report;
    this.order = order;
  }

  /** Throws {@link BadInputException} if the report does not fit. */
  static Placement place(Network network, TripReport report, long order) {
    return new Placer(network, report, order).place();
  }

  private Placement place() {
    String id = report.trip();
    if (report.kind() == Kind.ADDED && hasOwnTimes()) return added();
    if (id.isEmpty()) {
      Part part =
          partWith(it -> it.route(report.route()) != NONE)
              .orElseThrow(
                  () -> new BadInputException("it names neither a trip nor a known route"));
      return planned(part, part.trip(byRoute(part).id()));
    }
    Optional<Part> part = partWith(it -> it.trip(id) != NONE);
    if (part.isPresent()) return planned(part.get(), part.get().trip(id));
    return switch (report.kind()) {
      case CANCELLED -> new Placement(order, unplanned(id, NONE), NONE, null, null);
      case ADDED ->
          throw new BadInputException(
              "an added trip needs two stops, each with a stop_id and a time");
      default -> throw unknown("trip", id);
    };
  }

  static BadInputException unknown(String kind, String id) {
    return new BadInputException("unknown " + kind + " " + Numbers.shown(id));
  }

  private Optional<Part> partWith(Predicate<Part> has) {
    Part found = null;
    int count = 0;
    for (Part part : network.parts) {
      if (!has.test(part)) continue;
      if (part.name().equals(report.timetable())) return Optional.of(part);
      found = part;
      count++;
    }
    if (count > 1) {
      throw new BadInputException(
          "several timetables have these ids; choose one with timetable=NAME");
    }
    return Optional.ofNullable(found);
  }

  private Placement.Subject unplanned(String trip, int start) {
    return new Placement.Unplanned(report.timetable(), trip, report.day().orElse(NONE), start);
  }

  private Entry.Trip byRoute(Part part) {
    List<Entry.Trip> fitting =
        part.tripsOf(part.route(report.route())).stream()
            .filter(trip -> report.direction().orElse(trip.direction()) == trip.direction())
            .filter(trip -> Arrays.binarySearch(trip.starts(), report.start().orElse(NONE)) >= 0)
            .filter(trip -> report.day().isPresent() && runs(part, trip, report.day().getAsInt()))
            .toList();
    if (fitting.size() != 1) {
      throw new BadInputException(
          "%d trips have this route_id, direction_id, start_time and start_date"
              .formatted(fitting.size()));
    }
    return fitting.getFirst();
  }

  private static boolean runs(Part part, Entry.Trip trip, int day) {
    return ServiceDays.includes(part.timetable.calendars().get(trip.calendar()), day);
  }

  private Placement planned(Part part, int number) {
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
            : new Run(
                unlisted(id, trip.headsign(), trip.route()),
                start,
                part.timetable.timings().get(trip.timing()).times(),
                pattern.doors(),
                false,
                null);
    boolean keepsCalls = report.kind() != Kind.CANCELLED && report.kind() != Kind.REROUTED;
    @Nullable Call[] calls = keepsCalls ? matched(part, pattern) : new Call[0];
    int day = day(part, trip, plan, calls, isCopy);
    Placement.Subject subject =
        place == NONE
            ? unplanned(id, id.equals(trip.id()) ? start : NONE)
            : new Placement.Planned(part.courses[number], place, day);
    if (report.kind() == Kind.CANCELLED) return new Placement(order, subject, day, null, null);
    if (report.kind() == Kind.REROUTED) return ofOwnCalls(part, subject, day, plan.trip(), number);

    byte[] doors = pattern.doors();
    int[] berths = course.berths();
    for (int i = 0; i < calls.length; i++) {
      Call call = calls[i];
      if (call == null) continue;
      if (call.skipped()) {
        doors = doors == pattern.doors() ? doors.clone() : doors;
        doors[i] = 0;
      } else if (!stopId(call).isEmpty() && stop(part, call) != network.berths.stop(berths[i])) {
        berths = berths == course.berths() ? berths.clone() : berths;
        berths[i] = network.berths.of(stop(part, call), trip.route(), number);
      }
    }
    long dayStart = ServiceDays.start(day, part.timetable.zone());
    int[] times = Forecast.times(plan, dayStart, report.delay().orElse(0), calls);
    boolean keepsCourse = place != NONE && berths == course.berths();
    return new Placement(
        order,
        subject,
        day,
        new Run(plan.trip(), start, times, doors, true, plan),
        keepsCourse ? null : new Course(part, berths, new Run[0]));
  }

  private static Entry.Trip unlisted(String id, String headsign, int route) {
    return new Entry.Trip(id, headsign, route, NONE, NONE, NONE, NONE, false, new int[0]);
  }

  private static String stopId(Call call) {
    return call.movedTo().isEmpty() ? call.stop() : call.movedTo();
  }

  private static int stop(Part part, Call call) {
    int stop = part.stop(stopId(call));
    if (stop == NONE) throw unknown("stop", stopId(call));
    return stop;
  }

  /** The report of each of a pattern's calls. */
  private @Nullable Call[] matched(Part part, Entry.Pattern pattern) {
    @Nullable Call[] calls = new Call[pattern.stops().length];
    int next = 0;
    for (Call call : report.calls()) {
      int place =
          call.sequence() == NONE
              ? byStop(part, pattern, call, next)
              : bySequence(part, pattern, call);
      calls[place] = call;
      next = place + 1;
    }
    return calls;
  }

  private int bySequence(Part part, Entry.Pattern pattern, Call call) {
    int place = Arrays.binarySearch(pattern.sequences(), (int) call.sequence());
    if (place < 0) throw new BadInputException("the trip has no stop_sequence " + call.sequence());
    boolean namesStop = !call.stop().isEmpty() && call.movedTo().isEmpty();
    if (namesStop && !sharesStation(part, pattern.stops()[place], stop(part, call))) {
      throw new BadInputException(
          "the trip's stop_sequence %d is not at %s"
              .formatted(call.sequence(), Numbers.shown(call.stop())));
    }
    return place;
  }

  /** A trip may pass a stop twice, so the search goes on from the last report's call. */
  private int byStop(Part part, Entry.Pattern pattern, Call call, int next) {
    int stop = stop(part, call);
    int samePlace = NONE;
    int count = pattern.stops().length;
    for (int i = 0; i < count; i++) {
      int place = (next + i) % count;
      if (part.firstStop + pattern.stops()[place] == stop) return place;
      if (samePlace == NONE && sharesStation(part, pattern.stops()[place], stop)) samePlace = place;
    }
    if (samePlace != NONE) return samePlace;
    throw new BadInputException("the trip does not call at " + Numbers.shown(stopId(call)));
  }

  private boolean sharesStation(Part part, int ownStop, int stop) {
    return network.stops.station(part.firstStop + ownStop) == network.stops.station(stop);
  }

  /** The stated day, or else the one whose run is nearest to the report's times. */
  private int day(Part part, Entry.Trip trip, Run plan, @Nullable Call[] calls, boolean isCopy) {
    if (report.day().isPresent()) {
      int day = report.day().getAsInt();
      if (isCopy || runs(part, trip, day)) return day;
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
    for (int day = utcDay(instant) - last / DAY_SECONDS - 2; day <= utcDay(instant) + 2; day++) {
      long second = instant - ServiceDays.start(day, part.timetable.zone());
      long gap = Math.abs(second - Math.clamp(second, first, last));
      if (gap < leastGap && (isCopy || runs(part, trip, day))) {
        nearest = day;
        leastGap = gap;
      }
    }
    if (nearest != NONE) return nearest;
    throw new BadInputException(
        "the trip does not run within a day of the report; give start_date");
  }

  private static int utcDay(long instant) {
    if (instant < 0 || instant > LAST_SECOND) {
      throw new BadInputException(instant + " is no time in seconds since 1970");
    }
    return (int) (instant / DAY_SECONDS);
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
    Call first = ownCalls().getFirst();
    Part part =
        partWith(it -> it.stop(stopId(first)) != NONE)
            .orElseThrow(() -> unknown("stop", stopId(first)));
    return ofOwnCalls(
        part,
        unplanned(report.trip(), NONE),
        utcDay(instantOf(first).seconds()),
        unlisted(report.trip(), "", part.route(report.route())),
        NONE);
  }

  private Placement ofOwnCalls(
      Part part, Placement.Subject subject, int day, Entry.Trip trip, int number) {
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
      berths[i] = network.berths.of(stop(part, call), trip.route(), number);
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
        new Run(trip, 0, times, doors, true, null),
        new Course(part, berths, new Run[0]));
  }
}
