package meridian.osm;

import java.util.Map;
import java.util.Set;

/** Whether a profile may pass a node. */
final class Barriers {
  private static final Set<String> LOW_KERBS = Set.of("lowered", "flush", "rolled", "no");

  /** Whoever is low enough passes these, if they give their height. */
  private static final Set<String> OVERHEAD = Set.of("height_restrictor", "arch", "sally_port");

  private static final Set<String> OVER_RAILS = Set.of("crossing", "tram_crossing");

  private Barriers() {}

  /** A node has no direction of its own, so the stricter of the two holds. */
  static Verdict judge(Map<String, String> tags, Profile profile) {
    if (tags.isEmpty()) {
      return Verdict.OPEN;
    }
    return ProfileTags.mildest(
        tags, profile, (plain, best) -> judgePlain(plain, profile).and(best), it -> it);
  }

  private static Verdict judgePlain(Map<String, String> tags, Profile profile) {
    // A gate that is locked against vehicles often names those who can get round it.
    if ("yes".equals(tags.get("locked"))
        && (profile.drives() || !tags.containsKey(profile.ownKey()))) {
      return Verdict.closed("with a barrier", tags, "locked");
    }
    Verdict opening = hasOpening(tags) ? SizeLimits.judgeWidth(tags, profile) : Verdict.OPEN;
    return judge(tags, profile, "forward").and(judge(tags, profile, "backward")).and(opening);
  }

  /** On any other node, a width is that of a hump, a kerb, a crossing or the like. */
  private static boolean hasOpening(Map<String, String> tags) {
    return hasBarrier(tags) && !isCrossing(tags);
  }

  private static boolean hasBarrier(Map<String, String> tags) {
    String kind = tags.getOrDefault("barrier", "no");
    return !kind.equals("no") && !kind.equals("kerb");
  }

  private static boolean isCrossing(Map<String, String> tags) {
    return "crossing".equals(tags.get("highway"));
  }

  /** Whether a walker may go along the street at this node, but not across it. */
  static boolean barsCrossing(Map<String, String> tags, Profile profile) {
    if (!profile.walks() || !isCrossing(tags)) {
      return false;
    }
    Map<String, String> plain = ProfileTags.of(tags, profile);
    return Access.decidingKey(plain, profile, "forward").map(plain::get).orElse("").equals("no");
  }

  private static Verdict judge(Map<String, String> tags, Profile profile, String direction) {
    String key = Access.decidingKey(tags, profile, direction).orElse("");
    if (isForThoseWhoCross(tags, profile, key)) {
      return byKind(tags, profile).and(SizeLimits.judge(tags, profile, direction));
    }
    // Leave to pass does not raise a bar, and only leave that names the profile vouches for an
    // arch.
    String kind = tags.getOrDefault("barrier", "no");
    boolean isBar =
        kind.equals("height_restrictor")
            || (OVERHEAD.contains(kind) && !profile.names(key, profile.ownKey()));
    return (key.isEmpty() ? Verdict.OPEN : Verdict.by(tags, profile, key))
        .and(key.isEmpty() || isBar ? byKind(tags, profile) : Verdict.OPEN)
        .and(Verdict.byOthersBans(tags, profile, key, direction))
        .and(SizeLimits.judge(tags, profile, direction));
  }

  /** Whether a node's access tags tell how the road may be crossed, and not who may go along it. */
  private static boolean isForThoseWhoCross(Map<String, String> tags, Profile profile, String key) {
    if (hasBarrier(tags)) {
      return false;
    }
    // A light without a crossing may be a bus gate.
    if ("traffic_signals".equals(tags.get("highway"))) {
      return !profile.drives() || !tags.getOrDefault("crossing", "no").equals("no");
    }
    // Over rails, the path is the crossing itself. Whoever may not ride there can push.
    return isCrossing(tags)
        || (OVER_RAILS.contains(tags.getOrDefault("railway", ""))
            && !profile.walks()
            && !key.startsWith("access"));
  }

  private static Verdict byKind(Map<String, String> tags, Profile profile) {
    String kind = tags.getOrDefault("barrier", "no");
    // A crossing's kerbs are beside the road, though mapped on it.
    boolean lowKerb =
        kind.equals("kerb")
            && (LOW_KERBS.contains(tags.getOrDefault("kerb", "")) || isCrossing(tags));
    boolean isMeasured = OVERHEAD.contains(kind) && SizeLimits.statesHeight(tags);
    return lowKerb || isMeasured || kind.equals("no") || profile.passes().contains(kind)
        ? Verdict.OPEN
        : Verdict.closed("with a barrier", tags, "barrier");
  }
}
