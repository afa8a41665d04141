package meridian.osm;

import java.util.Map;
import java.util.Set;
import meridian.graph.Numbers;

/**
 * What some tags allow a profile.
 *
 * @param why the kind of cause, worded for the {@link Report}, if it is closed or private
 * @param tag the tag that closes it
 */
record Verdict(Access access, String why, String tag) {
  static final Verdict OPEN = new Verdict(Access.OPEN, "", "");

  /** These admit only those who do not drive. */
  private static final Set<String> ALSO_OPENING = Set.of("dismount", "optional_sidepath");

  static Verdict closed(String why, Map<String, String> tags, String key) {
    return new Verdict(Access.CLOSED, why, key + "=" + Numbers.shown(tags.getOrDefault(key, "")));
  }

  /** By the value of an access key. */
  static Verdict by(Map<String, String> tags, Profile profile, String key) {
    String value = tags.getOrDefault(key, "");
    Access access =
        !profile.drives() && ALSO_OPENING.contains(value) ? Access.OPEN : Access.of(value);
    return isPublic(access)
        ? new Verdict(access, "", "")
        : closed("whose access tags do not admit " + profile.one(), tags, key).as(access);
  }

  /**
   * By the keys that a profile is barred with, unless its own key has decided. That does not except
   * it from a narrower key, as {@code hgv} does not from {@code hgv_articulated}.
   */
  static Verdict byOthersBans(
      Map<String, String> tags, Profile profile, String decidingKey, String direction) {
    Verdict verdict = OPEN;
    for (String mode : profile.barredWith()) {
      String key = tags.containsKey(mode + ":" + direction) ? mode + ":" + direction : mode;
      boolean isExcepted =
          profile.names(decidingKey, profile.ownKey()) && !mode.startsWith(profile.ownKey());
      if (tags.containsKey(key) && !isExcepted) {
        verdict = verdict.and(by(tags, profile, key));
      }
    }
    return verdict;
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
