package meridian.osm;

import java.util.Map;
import java.util.Set;

/** Whether a profile may pass a node. */
final class Barriers {
  private static final Set<String> LOW_KERBS = Set.of("lowered", "flush", "rolled", "no");

  /** Whoever is low enough passes these, if they give their height. */
  private static final Set<String> OVERHEAD = Set.of("height_restrictor", "arch", "sally_port");

  private Barriers() {}

  /** A node has no direction of its own, so the stricter of the two holds. */
  static Verdict judge(Map<String, String> tags, Profile profile) {
    if (tags.isEmpty()) {
      return Verdict.OPEN;
    }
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
    String kind = tags.getOrDefault("barrier", "no");
    return !kind.equals("no") && !kind.equals("kerb") && !isCrossing(tags);
  }

  private static boolean isCrossing(Map<String, String> tags) {
    return "crossing".equals(tags.get("highway"));
  }

  private static Verdict judge(Map<String, String> tags, Profile profile, String direction) {
    String key = Access.decidingKey(tags, profile, direction).orElse("");
    // Leave to pass does not raise a bar.
    boolean isBar = "height_restrictor".equals(tags.get("barrier"));
    return (key.isEmpty() ? Verdict.OPEN : Verdict.by(tags, profile, key))
        .and(key.isEmpty() || isBar ? byKind(tags, profile) : Verdict.OPEN)
        .and(Verdict.byOthersBans(tags, profile, key, direction))
        .and(SizeLimits.judge(tags, profile, direction));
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
