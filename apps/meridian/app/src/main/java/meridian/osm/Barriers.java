package meridian.osm;

import java.util.Map;
import java.util.Set;

/** Whether a car may pass a node. */
final class Barriers {
  /** Any other kind stops a car, unless its access tags say otherwise. */
  private static final Set<String> PASSABLE =
      Set.of(
          "no",
          "entrance",
          "arch",
          "sally_port",
          "gate",
          "lift_gate",
          "swing_gate",
          "sliding_gate",
          "sliding_beam",
          "bump_gate",
          "cattle_grid",
          "toll_booth",
          "border_control",
          "height_restrictor");

  private static final Set<String> LOW_KERBS = Set.of("lowered", "flush", "rolled", "no");

  private Barriers() {}

  /** A node has no direction of its own, so the stricter of the two holds. */
  static Verdict judge(Map<String, String> tags) {
    if (tags.isEmpty()) {
      return Verdict.OPEN;
    }
    if ("yes".equals(tags.get("locked"))) {
      return Verdict.closed("with a barrier", tags, "locked");
    }
    Verdict opening =
        hasOpening(tags) ? SizeLimits.judge(tags, "width", SizeLimits.WIDTH_METRES) : Verdict.OPEN;
    return judge(tags, "forward").and(judge(tags, "backward")).and(opening);
  }

  /** On any other node, a width is that of a hump, a kerb, a crossing or the like. */
  private static boolean hasOpening(Map<String, String> tags) {
    String kind = tags.getOrDefault("barrier", "no");
    return !kind.equals("no") && !kind.equals("kerb") && !isCrossing(tags);
  }

  private static boolean isCrossing(Map<String, String> tags) {
    return "crossing".equals(tags.get("highway"));
  }

  private static Verdict judge(Map<String, String> tags, String direction) {
    return Access.decidingKey(tags, direction)
        .map(key -> Verdict.by(tags, key))
        .orElseGet(() -> byKind(tags))
        .and(SizeLimits.judge(tags, direction));
  }

  private static Verdict byKind(Map<String, String> tags) {
    String kind = tags.getOrDefault("barrier", "no");
    // A crossing's kerbs are beside the road, though mapped on it.
    boolean lowKerb =
        kind.equals("kerb")
            && (LOW_KERBS.contains(tags.getOrDefault("kerb", "")) || isCrossing(tags));
    return lowKerb || PASSABLE.contains(kind)
        ? Verdict.OPEN
        : Verdict.closed("with a barrier", tags, "barrier");
  }
}
