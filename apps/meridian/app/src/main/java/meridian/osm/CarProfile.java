package meridian.osm;

import static java.util.Map.entry;

import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * How a car may use an OpenStreetMap way, judged by its tags.
 *
 * @param crossingSeconds how long a ferry takes from end to end, or 0 to go by the speed
 */
record CarProfile(Direction forward, Direction backward, boolean ferry, long crossingSeconds) {
  record Direction(Verdict verdict, double kilometresPerHour) {
    /** A street that is private in only one direction is a one-way street. */
    Direction beside(Direction opposite) {
      return opposite.verdict.isPublic()
          ? new Direction(verdict.closedIfPrivate(), kilometresPerHour)
          : this;
    }
  }

  private static final Map<String, Integer> USUAL_KMH =
      Map.ofEntries(
          entry("motorway", 100),
          entry("motorway_link", 50),
          entry("trunk", 80),
          entry("trunk_link", 45),
          entry("primary", 60),
          entry("primary_link", 35),
          entry("secondary", 50),
          entry("secondary_link", 30),
          entry("tertiary", 40),
          entry("tertiary_link", 25),
          entry("unclassified", 30),
          entry("residential", 25),
          entry("road", 25),
          entry("service", 15),
          entry("living_street", 10));

  /** These are open only where a tag names cars or motor vehicles. */
  private static final Set<String> FOR_OTHERS =
      Set.of("pedestrian", "footway", "path", "cycleway", "bridleway", "busway");

  private static final Set<String> NO_THROUGH_SERVICES = Set.of("parking_aisle", "drive-through");

  private static final int ROUGH_KMH = 10;
  private static final int FERRY_KMH = 20;

  /** Traffic keeps a little under the limit, on average. */
  private static final double SHARE_OF_LIMIT = 0.85;

  private static final List<Map.Entry<String, Set<String>>> IMPASSABLE =
      List.of(
          entry("smoothness", Set.of("horrible", "very_horrible", "impassable")),
          entry("surface", Set.of("impassable")),
          entry("status", Set.of("impassable")),
          entry("impassable", Set.of("yes")),
          entry("4wd_only", Set.of("yes")),
          entry("disused", Set.of("yes")),
          entry("abandoned", Set.of("yes")));

  private static final List<String> ONE_WAY_KEYS =
      List.of("oneway:motorcar", "oneway:motor_vehicle", "oneway:vehicle", "oneway");
  private static final Pattern CLOCK = Pattern.compile("(\\d{1,4})(?::(\\d\\d?)(?::(\\d\\d?))?)?");

  /** Empty for a way that is neither a highway nor a ferry. */
  static Optional<CarProfile> of(Map<String, String> tags) {
    if (!isHighwayOrFerry(tags)) {
      return Optional.empty();
    }
    boolean ferry = isFerry(tags);
    Direction forward = direction(tags, ferry, "forward");
    Direction backward = direction(tags, ferry, "backward");
    return Optional.of(
        new CarProfile(
            forward.beside(backward),
            backward.beside(forward),
            ferry,
            ferry ? seconds(tags.getOrDefault("duration", "")) : 0));
  }

  static boolean isHighwayOrFerry(Map<String, String> tags) {
    return tags.containsKey("highway") || isFerry(tags);
  }

  private static boolean isFerry(Map<String, String> tags) {
    String route = tags.getOrDefault("route", "");
    return route.equals("ferry") || route.equals("shuttle_train");
  }

  boolean isClosed() {
    return forward.verdict().isClosed() && backward.verdict().isClosed();
  }

  private static Direction direction(Map<String, String> tags, boolean ferry, String direction) {
    Verdict verdict = access(tags, ferry, direction);
    if (verdict.isClosed()) {
      return new Direction(verdict, 0);
    }
    verdict =
        verdict
            .and(lanes(tags, direction))
            .and(condition(tags))
            .and(purpose(tags))
            .and(SizeLimits.judge(tags, direction))
            .and(SizeLimits.judge(tags, "width", SizeLimits.WIDTH_METRES))
            .and(oneWay(tags, direction));
    int usual = ferry ? FERRY_KMH : USUAL_KMH.getOrDefault(highway(tags), ROUGH_KMH);
    OptionalDouble limit = SpeedLimits.of(tags, direction);
    double onAsphalt =
        limit.isEmpty() ? usual : Math.min(usual * 1.25, limit.getAsDouble() * SHARE_OF_LIMIT);
    return new Direction(verdict, Surfaces.kilometresPerHour(tags, onAsphalt));
  }

  /** Anybody may drive into a car park, but it is no way round a queue. */
  private static Verdict purpose(Map<String, String> tags) {
    return NO_THROUGH_SERVICES.contains(tags.getOrDefault("service", ""))
        ? new Verdict(Access.LOCAL, "", "")
        : Verdict.OPEN;
  }

  private static String highway(Map<String, String> tags) {
    return tags.getOrDefault("highway", "");
  }

  private static Verdict access(Map<String, String> tags, boolean ferry, String direction) {
    String key = Access.decidingKey(tags, direction).orElse("");
    Verdict tagged = key.isEmpty() ? Verdict.OPEN : Verdict.by(tags, key);
    boolean namesCars = key.startsWith("motor");
    boolean namesVehicles = namesCars || key.startsWith("vehicle");
    String highway = highway(tags);
    boolean forEmergencies = "emergency_access".equals(tags.get("service"));
    if (ferry || forEmergencies || !USUAL_KMH.containsKey(highway)) {
      tagged = tagged.closedIfPrivate();
    }
    if (ferry) {
      // One that lists its passengers, and no vehicles, takes none.
      String kind = tags.getOrDefault("ferry", "");
      boolean forPassengers =
          FOR_OTHERS.contains(kind)
              || Stream.of("foot", "bicycle")
                  .anyMatch(mode -> !tags.getOrDefault(mode, "no").equals("no"));
      return namesVehicles || USUAL_KMH.containsKey(kind) || !forPassengers
          ? tagged
          : Verdict.closed("that are ferries for passengers", tags, "route");
    }
    if (!namesVehicles && forEmergencies) {
      return Verdict.closed("that are not meant for cars", tags, "service");
    }
    boolean forCars =
        USUAL_KMH.containsKey(highway)
            || (highway.equals("track") && !key.isEmpty())
            || (highway.equals("pedestrian") && namesVehicles)
            || (FOR_OTHERS.contains(highway) && namesCars);
    return forCars ? tagged : Verdict.closed("that are not meant for cars", tags, "highway");
  }

  /** Closed if every lane is. An empty entry leaves its lane as the whole way is. */
  private static Verdict lanes(Map<String, String> tags, String direction) {
    Optional<String> byLane = Access.lanesKey(tags, "hov", direction);
    boolean namesCars = Access.decidingKey(tags, direction).orElse("").startsWith("motor");
    String hov = byLane.orElse("hov");
    if ((byLane.isPresent() || !namesCars)
        && lanesOf(tags, hov).stream().allMatch("designated"::equals)) {
      return Verdict.closed("that are only for full cars", tags, hov);
    }
    for (String mode : Access.KEYS) {
      Optional<String> key = Access.lanesKey(tags, mode, direction);
      if (key.isPresent()) {
        return lanesOf(tags, key.get()).contains("") ? Verdict.OPEN : Verdict.by(tags, key.get());
      }
      if (tags.containsKey(mode)) {
        break;
      }
    }
    return Verdict.OPEN;
  }

  private static List<String> lanesOf(Map<String, String> tags, String key) {
    return Arrays.asList(tags.getOrDefault(key, "").split("\\|", -1));
  }

  private static Verdict condition(Map<String, String> tags) {
    if ("yes".equals(tags.get("area"))) {
      return Verdict.closed("that outline an area", tags, "area");
    }
    for (Map.Entry<String, Set<String>> bad : IMPASSABLE) {
      if (bad.getValue().contains(tags.getOrDefault(bad.getKey(), ""))) {
        return Verdict.closed("that are impassable", tags, bad.getKey());
      }
    }
    return Verdict.OPEN;
  }

  private static Verdict oneWay(Map<String, String> tags, String direction) {
    String key = ONE_WAY_KEYS.stream().filter(tags::containsKey).findFirst().orElse("oneway");
    boolean implied = highway(tags).equals("motorway") || StreetTags.isRoundabout(tags);
    boolean allowed =
        switch (tags.getOrDefault(key, implied ? "yes" : "no")) {
          case "no", "false", "0", "alternating" -> true;
          case "-1", "reverse" -> direction.equals("backward");
          case "reversible" -> false;
          default -> direction.equals("forward");
        };
    return allowed ? Verdict.OPEN : Verdict.closed("with no fixed direction to drive", tags, key);
  }

  /** Minutes, hours:minutes, hours:minutes:seconds or ISO 8601; otherwise 0. */
  private static long seconds(String duration) {
    Matcher clock = CLOCK.matcher(duration);
    if (!clock.matches()) {
      try {
        return Math.max(0, Duration.parse(duration).toSeconds());
      } catch (DateTimeParseException _) {
        return 0;
      }
    }
    long first = Long.parseLong(clock.group(1));
    return clock.group(2) == null
        ? first * 60
        : first * 3600
            + Long.parseLong(clock.group(2)) * 60
            + Long.parseLong(Objects.requireNonNullElse(clock.group(3), "0"));
  }
}
