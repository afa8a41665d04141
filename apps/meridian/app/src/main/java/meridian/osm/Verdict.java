package meridian.osm;

import java.util.Map;
import meridian.graph.Numbers;

/**
 * What some tags allow a car.
 *
 * @param why the kind of cause, worded for the {@link Report}, if it is closed or private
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
    return isPublic(access)
        ? new Verdict(access, "", "")
        : closed("whose access tags do not admit a car", tags, key).as(access);
  }

  private static boolean isPublic(Access access) {
    return access.compareTo(Access.LOCAL) <= 0;
  }

  boolean isPublic() {
    return isPublic(access);
  }

  /** For a way that is no road to a house. */
  Verdict closedIfPrivate() {
    return access == Access.PRIVATE ? as(Access.CLOSED) : this;
  }

  private Verdict as(Access other) {
    return new Verdict(other, why, tag);
  }

  boolean isClosed() {
    return access == Access.CLOSED;
  }

  /** The stricter of two, or this one. */
  Verdict and(Verdict other) {
    return access.atMost(other.access) == access ? this : other;
  }
}
