package meridian.graph;

import static java.util.Map.entry;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How a car may use an OpenStreetMap way, judged by its tags. */
record CarProfile(double kilometresPerHour, boolean forward, boolean backward) {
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

  /** From the most specific to the most general; the first that a way has decides. */
  private static final List<String> ACCESS_TAGS =
      List.of("motorcar", "motor_vehicle", "vehicle", "access");

  private static final Set<String> BARRED =
      Set.of("no", "private", "agricultural", "forestry", "emergency", "psv", "bus");
  private static final Pattern SPEED_LIMIT = Pattern.compile("([1-9]\\d{0,2}) ?(mph|km/h)?");

  /** Traffic keeps a little under the limit, on average. */
  private static final double SHARE_OF_LIMIT = 0.85;

  static Optional<CarProfile> of(Map<String, String> tags) {
    String highway = tags.getOrDefault("highway", "");
    Integer usual = USUAL_KMH.get(highway);
    String access = ACCESS_TAGS.stream().filter(tags::containsKey).findFirst().orElse("access");
    if (usual == null
        || BARRED.contains(tags.getOrDefault(access, "yes"))
        || "yes".equals(tags.get("area"))) {
      return Optional.empty();
    }
    Matcher limit = SPEED_LIMIT.matcher(tags.getOrDefault("maxspeed", ""));
    double speed =
        limit.matches()
            ? Math.min(
                usual * 1.25,
                Integer.parseInt(limit.group(1))
                    * ("mph".equals(limit.group(2)) ? 1.609 : 1)
                    * SHARE_OF_LIMIT)
            : usual;
    boolean impliedOneWay =
        highway.equals("motorway")
            || Set.of("roundabout", "circular").contains(tags.getOrDefault("junction", ""));
    return switch (tags.getOrDefault("oneway", impliedOneWay ? "yes" : "no")) {
      case "yes", "true", "1" -> Optional.of(new CarProfile(speed, true, false));
      case "-1", "reverse" -> Optional.of(new CarProfile(speed, false, true));
      case "reversible" -> Optional.empty();
      default -> Optional.of(new CarProfile(speed, true, true));
    };
  }
}
