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

  static boolean concern(Profile profile, String key) {
    return TIMES.contains(key)
        || (key.endsWith(":conditional")
            && (profile.access().stream().anyMatch(key::startsWith)
                || (!profile.walks() && key.matches("(oneway|restr).*"))
                || (profile.drives() && key.startsWith("max"))));
  }
}
