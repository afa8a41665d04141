package meridian.osm;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import meridian.graph.Numbers;

/**
 * A turn restriction that binds a profile, as its relation gives it.
 *
 * @param kind such as no_left_turn or only_straight_on
 */
record Restriction(String kind, long[] from, long[] viaNodes, long[] viaWays, long[] to) {
  /** Empty if the relation is for other vehicles, or only for some times. */
  static Optional<Restriction> of(
      Elements.Head head, List<Elements.Member> members, Profile profile, Report report) {
    Map<String, String> tags = ProfileTags.of(head.tags(), profile);
    List<String> keys =
        Stream.concat(
                Stream.concat(profile.modes().stream(), profile.barredWith().stream())
                    .map("restriction:"::concat),
                profile.walks() ? Stream.empty() : Stream.of("restriction"))
            .toList();
    String kind = keys.stream().filter(tags::containsKey).map(tags::get).findFirst().orElse("none");
    String type = tags.getOrDefault("type", "");
    boolean exempt =
        Arrays.stream(tags.getOrDefault("except", "").split("[;,]", -1))
            .map(String::strip)
            .map(mode -> mode.equals("car") ? "motorcar" : mode)
            .anyMatch(profile.modes()::contains);
    if (exempt
        || ProfileTags.areTimed(tags)
        || !(keys.contains(type) || type.equals("restriction"))
        || kind.equals("none")
        || kind.endsWith("_on_red")) {
      return Optional.empty();
    }
    if (!kind.startsWith("no_") && !kind.startsWith("only_")) {
      report.leftOut(
          "turn restrictions of an unknown kind",
          "relation %d (%s)".formatted(head.id(), Numbers.shown(kind)));
      return Optional.empty();
    }
    return Optional.of(
        new Restriction(
            kind,
            ids(members, "way", "from"),
            ids(members, "node", "via"),
            ids(members, "way", "via"),
            ids(members, "way", "to")));
  }

  private static long[] ids(List<Elements.Member> members, String type, String role) {
    return members.stream()
        .filter(member -> member.type().equals(type) && member.role().equals(role))
        .mapToLong(Elements.Member::id)
        .toArray();
  }

  boolean isOnly() {
    return kind.startsWith("only_");
  }
}
