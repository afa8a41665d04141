package meridian.osm;

import java.util.Map;
import meridian.graph.Numbers;

/**
 * What some tags allow a car.
 *
 * @param why the kind of cause, worded for the {@link Report}, if it is closed
 * @param tag the tag that closes it
 */
record Verdict(Access access, String why, String tag) {
  static final Verdict OPEN = new Verdict(Access.OPEN, "", "");

  static Verdict closed(String why, Map<String, String> tags, String key) {
    return new Verdict(Access.CLOSED, why, key + "=" + Numbers.shown(tags.getOrDefault(key, "")));
  }

  /** By the value of an access key. */
  static Verdict by(Map<String, String> tags, String key) {
    Access access = Access.of(tags.getOrDefault(key, ""));
    return access == Access.CLOSED
        ? closed("whose access tags do not admit a car", tags, key)
        : new Verdict(access, "", "");
  }

  boolean isClosed() {
    return access == Access.CLOSED;
  }

  /** The stricter of two, or this one. */
  Verdict and(Verdict other) {
    return access.atMost(other.access) == access ? this : other;
  }
}
