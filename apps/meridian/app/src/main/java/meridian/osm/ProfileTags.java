package meridian.osm;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An element's tags as they hold for a profile. Each conditional tag that holds at all times takes
 * the place of its plain one, so no other reader knows of conditions.
 */
final class ProfileTags {
  private static final String CONDITIONAL = ":conditional";

  /** The older form, which gives the times of the element's other tags. */
  private static final List<String> TIMES = List.of("hour_on", "day_on", "date_on");

  /** Another older form, such as {@code maxweight:destination=none}. */
  private static final Pattern LIMIT_FOR_PURPOSE =
      Pattern.compile("(max.*):(destination|delivery)");

  private static final Pattern SEMICOLON = Pattern.compile(";");

  /** It holds on the trips that {@link Condition#trips} gives. */
  private record Clause(String key, String value, Optional<Access> trips) {}

  private ProfileTags() {}

  /** The tags for a trip that has no business there. */
  static Map<String, String> of(Map<String, String> tags, Profile profile) {
    return of(tags, profile, Access.OPEN);
  }

  /**
   * Judges the tags for a trip that only passes through, and then for those that they make an
   * exception for. The judge is told the best verdict that such a trip can get.
   */
  static <T> T mildest(
      Map<String, String> tags,
      Profile profile,
      BiFunction<Map<String, String>, Verdict, T> judge,
      Function<T, Verdict> verdictOf) {
    Map<String, String> plain = of(tags, profile);
    T best = judge.apply(plain, Verdict.OPEN);
    for (Access purpose : List.of(Access.LOCAL, Access.PRIVATE)) {
      Verdict without = verdictOf.apply(best);
      if (purpose.compareTo(without.access()) >= 0) {
        break;
      }
      Map<String, String> excepted = of(tags, profile, purpose);
      if (!excepted.equals(plain)) {
        T with = judge.apply(excepted, without.as(purpose));
        best = verdictOf.apply(with).access().compareTo(without.access()) < 0 ? with : best;
      }
    }
    return best;
  }

  private static Map<String, String> of(Map<String, String> tags, Profile profile, Access purpose) {
    if (!areTimed(tags) && tags.keySet().stream().noneMatch(ProfileTags::hasCondition)) {
      return tags;
    }
    Map<String, String> plain = new HashMap<>(tags);
    if (areTimed(tags)) {
      plain.entrySet().removeIf(it -> it.getValue().equals("no") && profile.obeys(it.getKey()));
    }
    for (String key : tags.keySet().stream().sorted().toList()) {
      // Of those that hold, the last one counts.
      for (Clause clause : clauses(key, tags.getOrDefault(key, ""), profile)) {
        if (clause.trips().orElse(Access.CLOSED).compareTo(purpose) <= 0) {
          plain.put(clause.key(), clause.value());
        }
      }
    }
    return plain;
  }

  private static boolean hasCondition(String key) {
    return key.endsWith(CONDITIONAL)
        || (key.startsWith("max") && LIMIT_FOR_PURPOSE.matcher(key).matches());
  }

  private static List<Clause> clauses(String key, String value, Profile profile) {
    List<Clause> clauses = new ArrayList<>();
    Matcher limit = LIMIT_FOR_PURPOSE.matcher(key);
    if (limit.matches()) {
      clauses.add(new Clause(limit.group(1), value, Condition.trips(limit.group(2), profile)));
    } else if (key.endsWith(CONDITIONAL)) {
      String plain = key.substring(0, key.length() - CONDITIONAL.length());
      String given = "";
      for (String part : Condition.split(value, SEMICOLON)) {
        int at = part.indexOf('@');
        // Mappers leave out the parentheses of "no @ (weight>7.5; length>12)".
        if (at < 0 && (given.isEmpty() || !Condition.isOnSize(part))) continue;
        if (at >= 0) given = part.substring(0, at).strip();
        Optional<Access> trips = Condition.trips(part.substring(at + 1), profile);
        // A zone's goal may lie far from the street, and is no reason to drive against its arrow.
        if (plain.startsWith("oneway")) {
          trips = trips.filter(it -> it == Access.OPEN || it == Access.CLOSED);
        }
        clauses.add(new Clause(plain, given, trips));
      }
    }
    return clauses;
  }

  static boolean areTimed(Map<String, String> tags) {
    return TIMES.stream().anyMatch(tags::containsKey);
  }

  /** Whether a tag concerns the profile, and has a condition that a map cannot decide. */
  static boolean isIgnored(Profile profile, String key, String value) {
    if (!key.endsWith(CONDITIONAL)) {
      return TIMES.contains(key);
    }
    boolean concerns =
        profile.obeys(key)
            || (!profile.walks() && key.matches("(oneway|restr).*"))
            || (profile.drives() && key.startsWith("max"));
    List<Clause> clauses = clauses(key, value, profile);
    return concerns && (clauses.isEmpty() || clauses.stream().anyMatch(it -> it.trips().isEmpty()));
  }
}
