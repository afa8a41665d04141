package meridian.osm;

import java.util.List;
import java.util.Map;

/** Knows the tags that hold only at some times, or for some trips. */
final class Conditions {
  /** The older form, which gives the times of the element's other tags. */
  private static final List<String> TIMES = List.of("hour_on", "day_on", "date_on");

  private Conditions() {}

  static boolean areTimed(Map<String, String> tags) {
    return TIMES.stream().anyMatch(tags::containsKey);
  }

  static boolean concernCars(String key) {
    return TIMES.contains(key)
        || (key.endsWith(":conditional")
            && key.matches("(access|motorcar|motor_v|vehicle|oneway|max|restr).*"));
  }
}
