package meridian.osm;

import java.time.Duration;
import java.time.format.DateTimeParseException;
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
 * How a profile may use an OpenStreetMap way, judged by its tags.
 *
 * @param crossingSeconds how long a ferry takes from end to end, or 0 to go by the speed
 */
record WayUse(Direction forward, Direction backward, boolean ferry, long crossingSeconds) {
  record Direction(Verdict verdict, double kilometresPerHour) {
    /** A street that is private in only one direction is a one-way street. */
    Direction beside(Direction opposite) {
      return opposite.verdict.isPublic()
          ? new Direction(verdict.closedIfPrivate(), kilometresPerHour)
          : this;
    }
  }

  /** A ferry of such a class takes no vehicles unless it says so. */
  private static final Set<String> FOR_PASSENGERS =
      Set.of("pedestrian", "footway", "path", "cycleway", "bridleway", "busway");

  private static final Set<String> NO_THROUGH_SERVICES = Set.of("parking_aisle", "drive-through");

  private static final int PUSHING_KMH = 4;

  /** The keys by which a one-way street says that bicycles may go against it. */
  private static final List<String> CYCLEWAYS =
      List.of("cycleway", "cycleway:left", "cycleway:right", "cycleway:both");

  /** Traffic keeps a little under the limit, on average. */
  private static final double SHARE_OF_LIMIT = 0.85;

  private static final Pattern CLOCK = Pattern.compile("(\\d{1,4})(?::(\\d\\d?)(?::(\\d\\d?))?)?");

  /** Empty for a way that is no kind of road or ferry. */
  static Optional<WayUse> of(Map<String, String> tags, Profile profile) {
    if (!isRoadOrFerry(tags, profile)) {
      return Optional.empty();
    }
    boolean ferry = isFerry(tags);
    Direction forward = direction(tags, profile, ferry, "forward");
    Direction backward = direction(tags, profile, ferry, "backward");
    return Optional.of(
        new WayUse(
            forward.beside(backward),
            backward.beside(forward),
            ferry,
            ferry ? seconds(tags.getOrDefault("duration", "")) : 0));
  }

  static boolean isRoadOrFerry(Map<String, String> tags, Profile profile) {
    return tags.containsKey("highway")
        || isFerry(tags)
        || profile.speeds().containsKey(classOf(tags));
  }

  private static boolean isFerry(Map<String, String> tags) {
    String route = tags.getOrDefault("route", "");
    return route.equals("ferry") || route.equals("shuttle_train");
  }

  boolean isClosed() {
    return forward.verdict().isClosed() && backward.verdict().isClosed();
  }

  private static Direction direction(
      Map<String, String> tags, Profile profile, boolean ferry, String direction) {
    return ProfileTags.mildest(
        tags,
        profile,
        (plain, best) -> direction(plain, profile, ferry, direction, best),
        Direction::verdict);
  }

  private static Direction direction(
      Map<String, String> tags, Profile profile, boolean ferry, String direction, Verdict best) {
    String key = Access.decidingKey(tags, profile, direction).orElse("");
    Verdict verdict = access(tags, profile, ferry, key, best);
    if (verdict.isClosed()) {
      return new Direction(verdict, 0);
    }
    verdict =
        verdict
            .and(Verdict.byOthersBans(tags, profile, key, direction))
            .and(profile.drives() ? lanes(tags, profile, key, direction) : Verdict.OPEN)
            .and(condition(tags, profile))
            .and(profile.drives() ? purpose(tags) : Verdict.OPEN)
            .and(SizeLimits.judge(tags, profile, direction))
            .and(SizeLimits.judgeWidth(tags, profile))
            .and(oneWay(tags, profile, direction));
    double speed = speed(tags, profile, ferry, key, direction);
    boolean isCapped = profile.topSpeed() > 0 && !ferry;
    return new Direction(verdict, isCapped ? Math.min(speed, profile.topSpeed()) : speed);
  }

  private static double speed(
      Map<String, String> tags, Profile profile, boolean ferry, String key, String direction) {
    double usual =
        ferry
            ? profile.ferrySpeed()
            : isOpenedBy(key, tags, profile)
                ? profile.taggedSpeed()
                : profile.speeds().getOrDefault(classOf(tags), 0.0);
    return switch (profile.travel()) {
      case WALKING -> usual;
      case CYCLING ->
          "dismount".equals(tags.get(key)) && !ferry
              ? Math.min(usual, PUSHING_KMH)
              : Surfaces.kilometresPerHour(tags, usual);
      case DRIVING -> {
        OptionalDouble limit = SpeedLimits.of(tags, profile, direction);
        yield Surfaces.kilometresPerHour(
            tags,
            limit.isEmpty() ? usual : Math.min(usual * 1.25, limit.getAsDouble() * SHARE_OF_LIMIT));
      }
    };
  }

  /** Anybody may drive into a car park, but it is no way round a queue. */
  private static Verdict purpose(Map<String, String> tags) {
    return NO_THROUGH_SERVICES.contains(tags.getOrDefault("service", ""))
        ? new Verdict(Access.LOCAL, "", "")
        : Verdict.OPEN;
  }

  /** Platforms and piers are walked on, but seldom have a highway tag. */
  private static String classOf(Map<String, String> tags) {
    String highway = tags.get("highway");
    if (highway != null) {
      return highway;
    }
    if ("platform".equals(tags.get("railway")) || "platform".equals(tags.get("public_transport"))) {
      return "platform";
    }
    return "pier".equals(tags.get("man_made")) ? "pier" : "";
  }

  /** Whether the way's class needs a tag, and the deciding key is specific enough. */
  private static boolean isOpenedBy(String key, Map<String, String> tags, Profile profile) {
    String needed = profile.ifTagged().get(classOf(tags));
    return needed != null && profile.names(key, needed);
  }

  private static Verdict access(
      Map<String, String> tags, Profile profile, boolean ferry, String key, Verdict best) {
    Verdict tagged = key.isEmpty() ? best : Verdict.by(tags, profile, key).and(best);
    boolean namesVehicles = profile.names(key, "vehicle");
    boolean isUsual = profile.speeds().containsKey(classOf(tags));
    boolean forEmergencies = profile.drives() && "emergency_access".equals(tags.get("service"));
    if (ferry || forEmergencies || !isUsual) {
      tagged = tagged.closedIfPrivate();
    }
    String notMeant = "that are not meant for " + profile.all();
    if (ferry && profile.drives()) {
      return namesVehicles || takesVehicles(tags, profile)
          ? tagged
          : Verdict.closed("that are ferries for passengers", tags, "route");
    }
    boolean isNamed = profile.names(key, profile.ownKey());
    if (ferry) {
      return isNamed || "ferry".equals(tags.get("route"))
          ? tagged
          : Verdict.closed(notMeant, tags, "route");
    }
    if (!namesVehicles && forEmergencies) {
      return Verdict.closed(notMeant, tags, "service");
    }
    if (!profile.drives() && !isNamed && "yes".equals(tags.get("motorroad"))) {
      return Verdict.closed(notMeant, tags, "motorroad");
    }
    return isUsual || isOpenedBy(key, tags, profile)
        ? tagged
        : Verdict.closed(notMeant, tags, "highway");
  }

  /** A ferry that lists its passengers, and no vehicles, takes none. */
  private static boolean takesVehicles(Map<String, String> tags, Profile profile) {
    String kind = tags.getOrDefault("ferry", "");
    boolean forPassengers =
        FOR_PASSENGERS.contains(kind)
            || Stream.of("foot", "bicycle")
                .anyMatch(mode -> !tags.getOrDefault(mode, "no").equals("no"));
    return !forPassengers
        || profile.speeds().containsKey(kind)
        || profile.barredWith().stream().anyMatch(tags::containsKey);
  }

  private static Verdict lanes(
      Map<String, String> tags, Profile profile, String decidingKey, String direction) {
    Optional<String> byLane = Access.lanesKey(tags, "hov", direction);
    String hov = byLane.orElse("hov");
    if ((byLane.isPresent() || !profile.names(decidingKey, "motor_vehicle"))
        && Access.lanes(tags, hov).stream().allMatch("designated"::equals)) {
      return Verdict.closed("that are only for full cars", tags, hov);
    }
    for (String mode : profile.access()) {
      Optional<Verdict> byLanes = Verdict.byLanes(tags, profile, mode, direction);
      if (byLanes.isPresent()) {
        return byLanes.get();
      }
      if (tags.containsKey(mode) || tags.containsKey(mode + ":" + direction)) {
        break;
      }
    }
    return Verdict.OPEN;
  }

  /** Only those who drive cannot follow the edge of a square. */
  private static Verdict condition(Map<String, String> tags, Profile profile) {
    if (profile.drives() && "yes".equals(tags.get("area"))) {
      return Verdict.closed("that outline an area", tags, "area");
    }
    for (String tag : profile.impassable()) {
      String[] parts = tag.split("=", 2);
      if (parts[1].equals(tags.get(parts[0]))) {
        return Verdict.closed("that are impassable", tags, parts[0]);
      }
    }
    return Verdict.OPEN;
  }

  private static boolean hasContraflow(Map<String, String> tags, Profile profile) {
    boolean isReversed = "-1".equals(tags.get("oneway"));
    String against = isReversed ? ":forward" : ":backward";
    return Access.of(tags.getOrDefault(profile.ownKey() + against, "no")) == Access.OPEN
        || CYCLEWAYS.stream()
            .anyMatch(side ->
                tags.getOrDefault(side, "").startsWith("opposite")
                    || tags.getOrDefault(side + ":oneway", "")
                        .matches(isReversed ? "yes|no" : "-1|no"));
  }

  private static Verdict oneWay(Map<String, String> tags, Profile profile, String direction) {
    String key =
        profile.modes().stream()
            .map(mode -> "oneway:" + mode)
            .filter(tags::containsKey)
            .findFirst()
            .orElse("oneway");
    Stream<String> others =
        key.equals("oneway:" + profile.ownKey())
            ? Stream.empty()
            : profile.barredWith().stream().map("oneway:"::concat).filter(tags::containsKey);
    return Stream.concat(Stream.of(key), others)
        .map(each -> oneWay(tags, profile, direction, each))
        .reduce(Verdict.OPEN, Verdict::and);
  }

  private static Verdict oneWay(
      Map<String, String> tags, Profile profile, String direction, String key) {
    String conveying = tags.getOrDefault("conveying", "no");
    if (conveying.matches("forward|backward") && !conveying.equals(direction)) {
      return Verdict.closed("with no fixed direction to drive", tags, "conveying");
    }
    if (key.equals("oneway")
        && conveying.equals("no")
        && (profile.walks() || (!profile.drives() && hasContraflow(tags, profile)))) {
      return Verdict.OPEN;
    }
    boolean implied = classOf(tags).equals("motorway") || StreetTags.isRoundabout(tags);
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
