package meridian.osm;

import java.util.Map;
import java.util.Optional;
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
      if (!isExcepted) {
        verdict =
            verdict
                .and(tags.containsKey(key) ? by(tags, profile, key) : OPEN)
                .and(byLanes(tags, profile, mode, direction).orElse(OPEN));
      }
    }
    return verdict;
  }

  /**
   * By a mode's tag for the lanes, if there is one. It is closed if every lane is. An empty entry
   * leaves its lane as the whole way is.
   */
  static Optional<Verdict> byLanes(
      Map<String, String> tags, Profile profile, String mode, String direction) {
    return Access.lanesKey(tags, mode, direction)
        .map(key -> Access.lanes(tags, key).contains("") ? OPEN : by(tags, profile, key));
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

  Verdict as(Access other) {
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
