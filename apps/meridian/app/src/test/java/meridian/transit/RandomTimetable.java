package meridian.transit;

import java.time.LocalDate;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A small town with every feature of GTFS, over days on which the clocks change. */
public final class RandomTimetable {
  static final int ANY = -1;
  static final int DAYS = 5;
  private static final int STATIONS = 3;
  private static final int STOPS = 18;
  private static final int ROUTES = 9;

  /** The first few are stations. */
  record Stop(int longitude, int latitude, int station) {}

  record Call(int stop, int arrival, int departure, boolean boards, boolean alights) {}

  /** Its calls' times count from each of its starts. */
  record Trip(int number, int route, int service, List<Integer> starts, List<Call> calls) {}

  record Rule(
      int from,
      int to,
      int fromRoute,
      int toRoute,
      int fromTrip,
      int toTrip,
      int type,
      int seconds) {}

  /** One vehicle makes both trips, the second on a service day that is so many days later. */
  record Sequel(int first, int second, int days) {}

  final ZoneId zone;
  final LocalDate firstDay;
  final List<Stop> stops = new ArrayList<>();
  final List<Trip> trips = new ArrayList<>();
  final List<Rule> rules = new ArrayList<>();
  final List<Sequel> sequels = new ArrayList<>();
  final List<Set<LocalDate>> services = new ArrayList<>();
  public final FeedText text = new FeedText();
  private final Random random;

  public RandomTimetable(long seed) {
    random = new Random(seed * 7919);
    boolean spring = random.nextBoolean();
    zone = ZoneId.of(spring ? "Europe/Berlin" : "America/Los_Angeles");
    firstDay = LocalDate.parse(spring ? "2026-03-27" : "2026-10-30");
    text.add("agency.txt", "agency_timezone", zone.getId());
    addStops();
    addServices();
    text.add("routes.txt", "route_id,route_type")
        .add("trips.txt", "trip_id,route_id,service_id")
        .add("frequencies.txt", "trip_id,start_time,end_time,headway_secs")
        .add(
            "stop_times.txt",
            "trip_id,stop_id,stop_sequence,arrival_time,departure_time,pickup_type,drop_off_type");
    IntStream.range(0, ROUTES).forEach(this::addRoute);
    addRules();
  }

  private void addStops() {
    text.add("stops.txt", "stop_id,stop_lon,stop_lat,location_type,parent_station");
    for (int i = 0; i < STOPS; i++) {
      int station = i >= STATIONS && i < 3 * STATIONS ? i % STATIONS : ANY;
      Stop stop =
          station == ANY
              ? new Stop(random.nextInt(25_000), random.nextInt(25_000), ANY)
              : new Stop(
                  stops.get(station).longitude() + random.nextInt(2000),
                  stops.get(station).latitude(),
                  station);
      stops.add(stop);
      line(
          "stops.txt",
          "s" + i,
          stop.longitude() / 1e6,
          stop.latitude() / 1e6,
          i < STATIONS ? 1 : 0,
          id("s", station));
    }
  }

  private void addServices() {
    text.add(
            "calendar.txt",
            "service_id,start_date,end_date,monday,tuesday,wednesday,thursday,friday,saturday,sunday")
        .add("calendar_dates.txt", "service_id,date,exception_type");
    for (int service = 0; service < 3; service++) {
      List<Integer> weekdays =
          IntStream.range(0, 7).mapToObj(_ -> Math.min(1, random.nextInt(4))).toList();
      LocalDate last = firstDay.plusDays(DAYS - 1 - random.nextInt(2));
      line(
          "calendar.txt",
          "c" + service,
          date(firstDay),
          date(last),
          weekdays.stream().map(String::valueOf).collect(Collectors.joining(",")));
      services.add(new HashSet<>());
      for (LocalDate day : firstDay.datesUntil(firstDay.plusDays(DAYS)).toList()) {
        boolean runs = !day.isAfter(last) && weekdays.get(day.getDayOfWeek().getValue() - 1) == 1;
        if (random.nextInt(4) == 0) {
          runs = random.nextBoolean();
          line("calendar_dates.txt", "c" + service, date(day), runs ? 1 : 2);
        }
        if (runs) services.getLast().add(day);
      }
    }
  }

  int anyStop(Random dice) {
    return dice.nextInt(STATIONS, STOPS);
  }

  /** The trips crowd round the night, when days overlap and the clocks change. */
  private void addRoute(int route) {
    line("routes.txt", "r" + route, 3);
    int[] path = IntStream.range(0, random.nextInt(2, 7)).map(_ -> anyStop(random)).toArray();
    for (int count = random.nextInt(3, 9); count > 0; count--) {
      int number = trips.size();
      int start = 60 * (random.nextInt(240) + (random.nextBoolean() ? 0 : 23 * 60));
      List<Call> calls = new ArrayList<>();
      for (int stop : path) {
        int arrival = calls.isEmpty() ? 0 : calls.getLast().departure() + 60 * random.nextInt(15);
        int departure = calls.isEmpty() ? 0 : arrival + 30 * random.nextInt(3);
        var call =
            new Call(stop, arrival, departure, random.nextInt(12) > 0, random.nextInt(12) > 0);
        line(
            "stop_times.txt",
            "t" + number,
            "s" + stop,
            sequence(calls.size()),
            clock(start + arrival),
            clock(start + departure),
            call.boards() ? "" : 1,
            call.alights() ? 3 : 1);
        calls.add(call);
      }
      List<Integer> starts = List.of(start);
      if (random.nextInt(8) == 0) {
        starts = List.of(start + 600, start + 1500, start + 2400);
        line("frequencies.txt", "t" + number, clock(start + 600), clock(start + 3300), 900);
      }
      trips.add(new Trip(number, route, random.nextInt(services.size()), starts, calls));
      line("trips.txt", "t" + number, "r" + route, "c" + trips.getLast().service());
    }
  }

  private void addRules() {
    text.add(
        "transfers.txt",
        "from_stop_id,to_stop_id,from_route_id,to_route_id,from_trip_id,to_trip_id,transfer_type,min_transfer_time");
    for (int count = random.nextInt(60); count > 0; count--) {
      Trip first = trips.get(random.nextInt(trips.size()));
      Trip second = trips.get(random.nextInt(trips.size()));
      int from = placeOf(first);
      int to = random.nextInt(3) == 0 ? from : placeOf(second);
      int fromKind = random.nextInt(4);
      int toKind = random.nextInt(4);
      int type = random.nextInt(4);
      var rule =
          new Rule(
              from,
              to,
              fromKind == 0 ? first.route() : ANY,
              toKind == 0 ? second.route() : ANY,
              fromKind == 1 ? first.number() : ANY,
              toKind == 1 ? second.number() : ANY,
              type,
              60 * random.nextInt(20));
      rules.add(rule);
      line(
          "transfers.txt",
          "s" + from,
          "s" + to,
          id("r", rule.fromRoute()),
          id("r", rule.toRoute()),
          id("t", rule.fromTrip()),
          id("t", rule.toTrip()),
          type,
          type == 2 ? rule.seconds() : "");
    }
  }

  /** Lets riders stay seated between some trips of which one begins soon after the other ends. */
  public void addSequels() {
    List<Trip> single = trips.stream().filter(it -> it.starts().size() == 1).toList();
    for (Trip first : single) {
      int end = first.starts().getFirst() + first.calls().getLast().arrival();
      for (Trip second : single) {
        int gap = second.starts().getFirst() - end;
        if (Math.floorMod(gap, 86_400) > 1800 || random.nextInt(3) > 0) continue;
        sequels.add(new Sequel(first.number(), second.number(), -Math.floorDiv(gap, 86_400)));
        line("transfers.txt", ",,,", "t" + first.number(), "t" + second.number(), 4, "");
      }
    }
  }

  private int placeOf(Trip trip) {
    int stop = trip.calls().get(random.nextInt(trip.calls().size())).stop();
    return stops.get(stop).station() != ANY && random.nextBoolean()
        ? stops.get(stop).station()
        : stop;
  }

  private void line(String file, Object... values) {
    text.add(file, Arrays.stream(values).map(String::valueOf).collect(Collectors.joining(",")));
  }

  private static String id(String kind, int number) {
    return number == ANY ? "" : kind + number;
  }

  static int sequence(int call) {
    return 3 * call + 1;
  }

  static String date(LocalDate day) {
    return day.format(DateTimeFormatter.BASIC_ISO_DATE);
  }

  static String clock(int second) {
    return "%d:%02d:%02d".formatted(second / 3600, second / 60 % 60, second % 60);
  }

  long dayStart(LocalDate day) {
    return day.atTime(12, 0).atZone(zone).minusHours(12).toEpochSecond();
  }
}
