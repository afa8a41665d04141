package meridian.osm;

import static java.util.Map.entry;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The spellings of a speed limit, in km/h. */
final class SpeedLimits {
  private static final double MILE = 1.609344;
  private static final double WALK = 6;

  /** The last four give the legal ground of a limit, which may name it. */
  private static final List<String> KEYS =
      List.of(
          "maxspeed",
          "maxspeed:lanes",
          "maxspeed:type",
          "source:maxspeed",
          "zone:maxspeed",
          "zone:traffic");

  private static final Pattern NUMBER =
      Pattern.compile("(\\d+(?:[.,]\\d+)?) ?(mph|knots|km/h|kmh|kph|kmph)?");
  private static final Pattern IN_COUNTRY = Pattern.compile("([a-z]{2})(?:-[a-z0-9]+)?:(.+)");
  private static final Pattern ZONE = Pattern.compile("(?:zone:?)?(\\d+)");
  private static final Set<String> COUNTING_MILES = Set.of("gb", "uk", "us");

  /** Limits by kind of road, and the countries and regions that differ by enough to matter. */
  private static final Map<String, Double> IMPLIED =
      Map.ofEntries(
          entry("walk", WALK),
          entry("living_street", 20.0),
          entry("at:living_street", WALK),
          entry("de:living_street", WALK),
          entry("bicycle_road", 30.0),
          entry("cyclestreet", 30.0),
          entry("urban", 50.0),
          entry("be-bru:urban", 30.0),
          entry("ar:urban", 40.0),
          entry("ph:urban", 40.0),
          entry("za:urban", 60.0),
          entry("by:urban", 60.0),
          entry("ru:urban", 60.0),
          entry("rural", 90.0),
          entry("at:rural", 100.0),
          entry("de:rural", 100.0),
          entry("za:rural", 100.0),
          entry("ar:rural", 110.0),
          entry("be-wal:rural", 90.0),
          entry("be:rural", 70.0),
          entry("se:rural", 70.0),
          entry("ca-on:rural", 80.0),
          entry("ph:rural", 80.0),
          entry("ch:rural", 80.0),
          entry("dk:rural", 80.0),
          entry("fi:rural", 80.0),
          entry("fr:rural", 80.0),
          entry("nl:rural", 80.0),
          entry("no:rural", 80.0),
          entry("trunk", 100.0),
          entry("es:trunk", 90.0),
          entry("motorroad", 100.0),
          entry("expressway", 120.0),
          entry("motorway", 120.0),
          entry("ph:motorway", 100.0),
          entry("by:motorway", 110.0),
          entry("no:motorway", 110.0),
          entry("ru:motorway", 110.0),
          entry("gb:motorway", 70 * MILE),
          entry("uk:motorway", 70 * MILE),
          entry("nsl_restricted", 30 * MILE),
          entry("nsl_single", 60 * MILE),
          entry("nsl_dual", 70 * MILE),
          entry("none", Double.POSITIVE_INFINITY));

  private SpeedLimits() {}

  /** The least of its own limit, everybody's and an advised speed, going forward or backward. */
  static OptionalDouble of(Map<String, String> tags, Profile profile, String direction) {
    Stream<String> own =
        profile.modes().stream().filter(mode -> !mode.equals("vehicle")).map("maxspeed:"::concat);
    return Stream.of(own, KEYS.stream(), Stream.of("maxspeed:advisory"))
        .map(keys -> keys.flatMapToDouble(key -> read(tags, key, direction).stream()).findFirst())
        .flatMapToDouble(OptionalDouble::stream)
        .min();
  }

  /** Of several values the least counts. */
  private static OptionalDouble read(Map<String, String> tags, String key, String direction) {
    String values = tags.getOrDefault(key + ":" + direction, tags.get(key));
    return values == null
        ? OptionalDouble.empty()
        : Arrays.stream(values.toLowerCase(Locale.ROOT).split("[;|]", -1))
            .mapToDouble(value -> parse(value.strip()))
            .filter(speed -> speed > 0)
            .min();
  }

  /** 0 for a value that names no speed, such as "signals". */
  private static double parse(String text) {
    Matcher number = NUMBER.matcher(text);
    if (number.matches()) {
      double unit =
          "mph".equals(number.group(2)) ? MILE : "knots".equals(number.group(2)) ? 1.852 : 1;
      return Double.parseDouble(number.group(1).replace(',', '.')) * unit;
    }
    Matcher national = IN_COUNTRY.matcher(text);
    String kind = national.matches() ? national.group(2) : text;
    Matcher zone = ZONE.matcher(kind);
    if (zone.matches()) {
      boolean miles = national.matches() && COUNTING_MILES.contains(national.group(1));
      return Double.parseDouble(zone.group(1)) * (miles ? MILE : 1);
    }
    String inCountry = national.matches() ? national.group(1) + ":" + kind : kind;
    return IMPLIED.getOrDefault(
        text, IMPLIED.getOrDefault(inCountry, IMPLIED.getOrDefault(kind, 0.0)));
  }
}
