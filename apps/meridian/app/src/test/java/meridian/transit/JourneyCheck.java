package meridian.transit;

import static meridian.transit.RandomTimetable.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.graph.Earth;
import meridian.transit.RandomTimetable.Rule;
import meridian.transit.Vehicles.Halt;
import meridian.transit.Vehicles.Vehicle;
import tools.jackson.databind.JsonNode;

/**
 * A random question, and its answer by a scan of all connections for each further ride. It keeps
 * every arrival, and so relies on no order among vehicles and on no grouping of stops.
 */
public final class JourneyCheck {
  private static final int NEVER = 1 << 28;
  private static final int WITHIN = 24 * 3600;
  private static final Vehicle ON_FOOT = new Vehicle("", "", ANY, ANY, List.of());

  private record Event(Vehicle vehicle, int stop, long time) {}

  private record Best(int changes, long time) {}

  private final RandomTimetable town;
  private final List<Vehicle> vehicles;
  private final Vehicles fleet;
  private final int from;
  private final int to;
  private final boolean forward;
  private final long instant;
  private final int changeSeconds;
  private final int walkMetres;
  private final List<List<Rule>> rulesByPair;

  public JourneyCheck(RandomTimetable town, Vehicles vehicles, Random random) {
    this.town = town;
    this.vehicles = vehicles.now();
    fleet = vehicles;
    int count = town.stops.size();
    from = random.nextInt(count);
    to = random.nextInt(count);
    forward = random.nextBoolean();
    instant =
        town.dayStart(town.firstDay.plusDays(random.nextInt(RandomTimetable.DAYS)))
            + 60L * random.nextInt(-120, 300);
    changeSeconds = 60 * random.nextInt(4);
    walkMetres = 300 * random.nextInt(3);
    rulesByPair =
        IntStream.range(0, count * count)
            .mapToObj(pair ->
                town.rules.stream()
                    .filter(it -> isIn(pair / count, it.from()) && isIn(pair % count, it.to()))
                    .sorted(
                        Comparator.comparingInt(JourneyCheck::rank)
                            .thenComparingInt(this::stationCount))
                    .toList())
            .toList();
  }

  public String target() {
    return "/v1/journeys?from_stop=s%d&to_stop=s%d&%s=%s&change_s=%d&walk_m=%d"
        .formatted(
            from,
            to,
            forward ? "depart_at" : "arrive_by",
            Instant.ofEpochSecond(instant),
            changeSeconds,
            walkMetres);
  }

  private boolean isIn(int stop, int place) {
    return stop == place || town.stops.get(stop).station() == place;
  }

  private boolean isStation(int place) {
    return town.stops.stream().anyMatch(it -> it.station() == place);
  }

  private int stationCount(Rule rule) {
    return (isStation(rule.from()) ? 1 : 0) + (isStation(rule.to()) ? 1 : 0);
  }

  /** As the specification numbers them. */
  private static int rank(Rule rule) {
    int trips = (rule.fromTrip() == ANY ? 0 : 1) + (rule.toTrip() == ANY ? 0 : 1);
    int routes = (rule.fromRoute() == ANY ? 0 : 1) + (rule.toRoute() == ANY ? 0 : 1);
    return trips == 2 ? 1 : trips == 1 ? 3 - routes : 6 - routes;
  }

  private int change(Vehicle first, int left, Vehicle second, int reached) {
    var one = town.stops.get(left);
    var other = town.stops.get(reached);
    long metres =
        Math.round(
            Earth.metres(one.longitude(), one.latitude(), other.longitude(), other.latitude()));
    boolean isEnd = first == ON_FOOT || second == ON_FOOT;
    int usual = Math.max(isEnd ? 0 : changeSeconds, (int) Math.ceil(metres * 5 / 6.0));
    for (Rule rule : rulesByPair.get(left * town.stops.size() + reached)) {
      if (isEnd && rule.type() == 3) continue;
      if (fits(rule.fromRoute(), first.route())
          && fits(rule.toRoute(), second.route())
          && fits(rule.fromTrip(), first.trip())
          && fits(rule.toTrip(), second.trip())) {
        return switch (rule.type()) {
          case 0 -> usual;
          case 1 -> isEnd ? usual : 0;
          case 2 -> rule.seconds();
          default -> NEVER;
        };
      }
    }
    boolean shareStation = one.station() != ANY && one.station() == other.station();
    return metres <= walkMetres || shareStation ? usual : NEVER;
  }

  private static boolean fits(int wanted, int actual) {
    return wanted == ANY || wanted == actual;
  }

  private IntStream platforms(int place) {
    return IntStream.range(0, town.stops.size()).filter(it -> isIn(it, place) && !isStation(it));
  }

  private int walk(int left, int reached) {
    return platforms(left)
        .flatMap(a -> platforms(reached).map(b -> a == b ? 0 : change(ON_FOOT, a, ON_FOOT, b)))
        .min()
        .orElseThrow();
  }

  private List<Best> expected(boolean forward, long instant, int mostRides) {
    int[] firstWalks = new int[town.stops.size()];
    int[] lastWalks = new int[town.stops.size()];
    Arrays.setAll(forward ? firstWalks : lastWalks, stop -> walk(from, stop));
    Arrays.setAll(forward ? lastWalks : firstWalks, stop -> walk(stop, to));
    int sign = forward ? 1 : -1;
    List<Best> found = new ArrayList<>();
    long best = Math.min(WITHIN + 1, walk(from, to));
    if (best <= WITHIN) found.add(new Best(0, instant + sign * best));
    List<Event> left = List.of();
    List<Event> ended = List.of();
    for (int rides = 1; rides <= mostRides; rides++) {
      List<Event> next = new ArrayList<>();
      List<Event> ending = new ArrayList<>();
      long before = best;
      for (Vehicle vehicle : vehicles) {
        boolean aboard = false;
        int passed = 0;
        for (Halt halt : forward ? vehicle.halts() : vehicle.halts().reversed()) {
          passed++;
          long in = sign * ((forward ? halt.arrival() : halt.departure()) - instant);
          long out = sign * ((forward ? halt.departure() : halt.arrival()) - instant);
          if (aboard && in <= WITHIN && (forward ? halt.alights() : halt.boards())) {
            next.add(new Event(vehicle, halt.stop(), in));
            best = Math.min(best, in + lastWalks[halt.stop()]);
          }
          if (aboard && passed == vehicle.halts().size()) {
            ending.add(new Event(vehicle, halt.stop(), in));
          }
          if (passed == 1) {
            aboard =
                ended.stream()
                    .anyMatch(it ->
                        it.time() <= out
                            && (forward
                                ? fleet.goesOnAs(it.vehicle(), vehicle)
                                : fleet.goesOnAs(vehicle, it.vehicle())));
          }
          if (!aboard && out >= 0 && out <= WITHIN && (forward ? halt.boards() : halt.alights())) {
            aboard =
                firstWalks[halt.stop()] <= out
                    || left.stream()
                        .anyMatch(it ->
                            it.time() <= out
                                && it.time()
                                        + (forward
                                            ? change(it.vehicle(), it.stop(), vehicle, halt.stop())
                                            : change(vehicle, halt.stop(), it.vehicle(), it.stop()))
                                    <= out);
          }
        }
      }
      if (best < before) {
        if (rides == 1) found.clear();
        found.add(new Best(rides - 1, instant + sign * best));
      }
      if (next.size() == left.size() && ending.size() == ended.size()) break;
      ended = ending;
      left = next;
    }
    return found;
  }

  /** Returns the most changes of any journey. */
  public int verify(JsonNode reply) {
    List<JsonNode> journeys = reply.path("journeys").valueStream().toList();
    assertThat(
            journeys.stream()
                .map(it ->
                    new Best(
                        it.path("changes").asInt(), time(it, forward ? "arrival" : "departure"))))
        .as("%s: %s", target(), reply)
        .isEqualTo(expected(forward, instant, 13));
    for (JsonNode journey : journeys) {
      long end = time(journey, forward ? "arrival" : "departure");
      assertThat(time(journey, forward ? "departure" : "arrival"))
          .as("the other end of %s: %s", target(), journey)
          .isEqualTo(expected(!forward, end, journey.path("changes").asInt() + 1).getLast().time());
      verifyLegs(journey);
    }
    return journeys.isEmpty() ? 0 : journeys.getLast().path("changes").asInt();
  }

  private void verifyLegs(JsonNode journey) {
    long now = time(journey, "departure");
    int place = from;
    List<JsonNode> rides =
        journey.path("legs").valueStream().filter(it -> !it.path("trip").isNull()).toList();
    for (JsonNode leg : journey.path("legs")) {
      String about = "%s: %s".formatted(target(), journey);
      assertThat(isIn(stop(leg, "from_stop"), place)).as(about).isTrue();
      assertThat(time(leg, "departure")).as(about).isBetween(now, time(leg, "arrival"));
      assertThat(
              leg.path("trip").isNull()
                  || vehicles.stream().anyMatch(it -> makes(it, rides, rides.indexOf(leg))))
          .as(about)
          .isTrue();
      now = time(leg, "arrival");
      place = stop(leg, "to_stop");
    }
    assertThat(isIn(place, to) || isIn(to, place)).isTrue();
    assertThat(now).isEqualTo(time(journey, "arrival"));
  }

  private Stream<Vehicle> vehiclesOf(List<JsonNode> rides, int ride) {
    return ride < 0 || ride >= rides.size()
        ? Stream.empty()
        : vehicles.stream()
            .filter(it -> !it.halts().isEmpty())
            .filter(it -> it.id().equals(rides.get(ride).path("trip").asString()));
  }

  private boolean makes(Vehicle vehicle, List<JsonNode> rides, int ride) {
    JsonNode leg = rides.get(ride);
    if (vehicle.halts().isEmpty() || !vehicle.id().equals(leg.path("trip").asString())) {
      return false;
    }
    boolean comesSeated = vehiclesOf(rides, ride - 1).anyMatch(it -> fleet.goesOnAs(it, vehicle));
    boolean staysSeated = vehiclesOf(rides, ride + 1).anyMatch(it -> fleet.goesOnAs(vehicle, it));
    return vehicle.halts().stream()
        .dropWhile(it ->
            !(it.boards() || (comesSeated && it.equals(vehicle.halts().getFirst())))
                || it.stop() != stop(leg, "from_stop")
                || it.departure() != time(leg, "departure"))
        .skip(1)
        .anyMatch(it ->
            (it.alights() || (staysSeated && it.equals(vehicle.halts().getLast())))
                && it.stop() == stop(leg, "to_stop")
                && it.arrival() == time(leg, "arrival"));
  }

  private static int stop(JsonNode leg, String field) {
    return Integer.parseInt(leg.path(field).asString().substring(1));
  }

  private static long time(JsonNode node, String field) {
    return OffsetDateTime.parse(node.path(field).asString()).toEpochSecond();
  }
}
