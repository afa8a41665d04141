package meridian.osm;

import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.graph.Street;

/** Reads what directions say of a way from its tags. */
final class StreetTags {
  /** OpenStreetMap allows no longer value. Another file's must not swell a cell's row. */
  private static final int LONGEST_TEXT = 255;

  private static final Map<String, Street.Kind> KINDS =
      Arrays.stream(Street.Kind.values())
          .collect(
              Collectors.toMap(kind -> kind.name().toLowerCase(Locale.ROOT), Function.identity()));

  /** A passage through a building is at the level of the street, and may have doors. */
  private static final Set<String> NOT_TUNNELS = Set.of("no", "building_passage");

  private static final Set<String> PATHS =
      Set.of("footway", "path", "cycleway", "bridleway", "steps");

  private StreetTags() {}

  static Street of(long way, Map<String, String> tags, WayUse use, Profile profile) {
    String highway = tags.getOrDefault("highway", "");
    boolean open =
        Stream.of(use.forward(), use.backward())
            .anyMatch(direction -> direction.verdict().access() == Access.OPEN);
    int flags =
        (highway.endsWith("_link") ? Street.LINK : 0)
            | (isRoundabout(tags) && !profile.walks() ? Street.ROUNDABOUT : 0)
            | (NOT_TUNNELS.contains(tags.getOrDefault("tunnel", "no")) ? 0 : Street.TUNNEL)
            | (open ? 0 : Street.DESTINATION_ONLY)
            | (use.ferry() ? Street.FERRY : 0)
            | ("left".equals(tags.get("driving_side")) ? Street.KEEP_LEFT : 0)
            | (isToll(tags, profile) ? Street.TOLL : 0)
            | switch (profile.travel()) {
              case DRIVING -> 0;
              case CYCLING -> Street.CYCLED;
              case WALKING -> Street.WALKED;
            };
    return new Street(
        way,
        text(tags, "name"),
        list(tags, "ref", "; "),
        destinations(tags, use),
        list(tags, "junction:ref", "; "),
        Street.traits(KINDS.getOrDefault(highway.replace("_link", ""), Street.Kind.OTHER), flags));
  }

  private static boolean isToll(Map<String, String> tags, Profile profile) {
    for (String mode : profile.modes()) {
      if (tags.containsKey("toll:" + mode)) {
        return "yes".equals(tags.get("toll:" + mode));
      }
    }
    return "yes".equals(tags.get("toll"));
  }

  static boolean namesSide(Map<String, String> tags) {
    String side = tags.getOrDefault("driving_side", "");
    return side.equals("left") || side.equals("right");
  }

  static boolean isPath(Map<String, String> tags) {
    return PATHS.contains(tags.getOrDefault("highway", ""));
  }

  static boolean isRoundabout(Map<String, String> tags) {
    String junction = tags.getOrDefault("junction", "");
    return junction.equals("roundabout") || junction.equals("circular");
  }

  /** Gives roads and then places, as in "A2, A12: Amsterdam, Den Haag". */
  private static String destinations(Map<String, String> tags, WayUse use) {
    boolean forward = !use.forward().verdict().isClosed();
    if (forward && !use.backward().verdict().isClosed()) {
      return "";
    }
    String direction = forward ? ":forward" : ":backward";
    return Stream.of("destination:ref", "destination")
        .map(key -> list(tags, tags.containsKey(key + direction) ? key + direction : key, ", "))
        .filter(text -> !text.isEmpty())
        .collect(Collectors.joining(": "));
  }

  private static String list(Map<String, String> tags, String key, String separator) {
    return tags.containsKey(key) ? text(tags, key).replaceAll("\\s*;\\s*", separator) : "";
  }

  private static String text(Map<String, String> tags, String key) {
    String text = tags.getOrDefault(key, "").strip();
    return text.codePointCount(0, text.length()) <= LONGEST_TEXT
        ? text
        : text.substring(0, text.offsetByCodePoints(0, LONGEST_TEXT));
  }
}
