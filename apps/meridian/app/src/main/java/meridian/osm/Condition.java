package meridian.osm;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Judges what follows the {@code @} of a conditional tag. */
final class Condition {
  private static final Pattern ALWAYS = Pattern.compile("24/7|(mo-su )?0?0:00-24:00|mo-su");
  private static final Pattern COMPARISON =
      Pattern.compile("(?:max)?([a-z]+) ?(<=?|>=?|=) ?(\\d.*)");

  private Condition() {}

  /**
   * The trips of a profile on which it holds: all if {@code OPEN}, and none if {@code CLOSED}. It
   * is empty if that depends on what a map cannot know, such as the time.
   */
  static Optional<Access> trips(String text, Profile profile) {
    String bare = text.replaceAll("[()]", " ").strip().toLowerCase(Locale.ROOT);
    Access trips = Access.OPEN;
    boolean isKnown = true;
    for (String term : bare.split("\\s+and\\s+", -1)) {
      Optional<Access> its = tripsOfTerm(term, profile);
      isKnown &= its.isPresent();
      trips = trips.atMost(its.orElse(Access.OPEN));
    }
    return isKnown || trips == Access.CLOSED ? Optional.of(trips) : Optional.empty();
  }

  private static Optional<Access> tripsOfTerm(String term, Profile profile) {
    if (ALWAYS.matcher(term).matches()) {
      return Optional.of(Access.OPEN);
    }
    return Arrays.stream(term.split("\\s*(;|,(?!\\d)|\\sor\\s)\\s*", -1))
        .flatMap(choice -> tripsOfChoice(choice, profile).stream())
        .min(Comparator.naturalOrder());
  }

  private static Optional<Access> tripsOfChoice(String choice, Profile profile) {
    Matcher comparison = COMPARISON.matcher(choice);
    return comparison.matches()
        ? compare(comparison, profile.size())
        : Optional.of(Access.of(choice)).filter(it -> it == Access.LOCAL || it == Access.PRIVATE);
  }

  private static Optional<Access> compare(Matcher comparison, Profile.Size size) {
    double measure =
        switch (comparison.group(1)) {
          case "width" -> size.width();
          case "height" -> size.height();
          case "length" -> size.length();
          case "weight" -> size.weight();
          case "weightrating", "gcweight" -> size.weightRating();
          case "axleload" -> size.axleLoad();
          default -> -1;
        };
    double amount = SizeLimits.amount(comparison.group(3));
    if (measure < 0 || amount == 0) {
      return Optional.empty();
    }
    String sign = measure < amount ? "<" : measure > amount ? ">" : "=";
    return Optional.of(
        measure > 0 && comparison.group(2).contains(sign) ? Access.OPEN : Access.CLOSED);
  }
}
