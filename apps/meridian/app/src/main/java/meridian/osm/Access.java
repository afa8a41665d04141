package meridian.osm;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Who may go somewhere, from the most to the least. */
enum Access {
  OPEN,

  /** Only on the way from a start, or to an end, that needs it. */
  LOCAL,

  /** The same, and not even as a way to or from a road that is only local. */
  PRIVATE,
  CLOSED;

  private static final Set<String> OPENING =
      Set.of("yes", "permissive", "designated", "official", "public");
  private static final Set<String> LIMITING =
      Set.of("destination", "customers", "customer", "discouraged", "local");
  private static final Set<String> RESERVING = Set.of("private", "delivery", "permit", "residents");

  /** A list admits whoever one of its values admits. An unknown value admits nobody. */
  static Access of(String values) {
    return Arrays.stream(values.split("[;|]", -1))
        .map(String::strip)
        .map(Access::ofOne)
        .min(Comparator.naturalOrder())
        .orElse(CLOSED);
  }

  private static Access ofOne(String value) {
    if (OPENING.contains(value)) {
      return OPEN;
    }
    return LIMITING.contains(value) ? LOCAL : RESERVING.contains(value) ? PRIVATE : CLOSED;
  }

  /** The key that decides for a profile going forward or backward, if the tags have any. */
  static Optional<String> decidingKey(Map<String, String> tags, Profile profile, String direction) {
    for (String mode : profile.access()) {
      String directed = mode + ":" + direction;
      for (String key : List.of(directed, mode)) {
        if (tags.containsKey(key)) {
          return Optional.of(key);
        }
      }
      Optional<String> lanes = lanesKey(tags, mode, direction);
      if (profile.drives() && lanes.isPresent() && decides(tags, lanes.get())) {
        return lanes;
      }
    }
    return Optional.empty();
  }

  /** An empty entry leaves its lane to the next key, which matters unless another lane is open. */
  private static boolean decides(Map<String, String> tags, String key) {
    return of(tags.getOrDefault(key, "")) == OPEN || !lanes(tags, key).contains("");
  }

  static List<String> lanes(Map<String, String> tags, String key) {
    return List.of(tags.getOrDefault(key, "").split("\\|", -1));
  }

  static Optional<String> lanesKey(Map<String, String> tags, String mode, String direction) {
    return Stream.of(mode + ":lanes:" + direction, mode + ":lanes")
        .filter(tags::containsKey)
        .findFirst();
  }

  Access atMost(Access other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
