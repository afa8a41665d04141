package meridian.osm;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Judges what follows the {@code @} of a conditional tag. */
final class Condition {
  private static final Pattern ALWAYS = Pattern.compile("24/7|(mo-su )?0?0:00-24:00|mo-su");
  private static final Pattern COMPARISON =
      Pattern.compile("(?:max)?([a-z]+) ?(<=?|>=?|=) ?(\\d.*)");

  /** From the loosest to the tightest, as in "Mo 07:00-09:00; Sa AND weight>7.5 OR wet". */
  private static final Pattern OR = Pattern.compile("\\bor\\b");

  private static final Pattern AND = Pattern.compile("\\band\\b");
  private static final Pattern LIST = Pattern.compile(";|,(?!\\d)");

  /** OpenStreetMap allows a value no more. The bound keeps the parser's depth small. */
  private static final int LONGEST = 255;

  private Condition() {}

  /**
   * The trips of a profile on which it holds: all if {@code OPEN}, and none if {@code CLOSED}. It
   * is empty if that depends on what a map cannot know, such as the time.
   */
  static Optional<Access> trips(String text, Profile profile) {
    String whole = text.strip().toLowerCase(Locale.ROOT);
    if (whole.length() > LONGEST) {
      return Optional.empty();
    }
    for (Pattern joint : List.of(OR, AND, LIST)) {
      List<Optional<Access>> parts = partsOf(whole, joint, profile);
      if (!parts.isEmpty()) {
        Stream<Access> known = parts.stream().flatMap(Optional::stream);
        boolean isKnown = parts.stream().allMatch(Optional::isPresent);
        return joint.equals(AND)
            ? known.max(Comparator.naturalOrder()).filter(it -> isKnown || it == Access.CLOSED)
            : known.min(Comparator.naturalOrder()).filter(it -> isKnown || it != Access.CLOSED);
      }
    }
    if (whole.startsWith("(")) {
      return trips(whole.substring(1, whole.length() - (whole.endsWith(")") ? 1 : 0)), profile);
    }
    return ALWAYS.matcher(whole).matches()
        ? Optional.of(Access.OPEN)
        : tripsOfChoice(whole, profile);
  }

  /** Empty unless the joint divides the text. */
  private static List<Optional<Access>> partsOf(String text, Pattern joint, Profile profile) {
    List<String> parts = split(text, joint);
    return parts.size() == 1 ? List.of() : parts.stream().map(it -> trips(it, profile)).toList();
  }

  /** Divides a text only outside its parentheses. */
  static List<String> split(String text, Pattern joint) {
    List<String> parts = new ArrayList<>();
    int start = 0;
    for (Matcher next = joint.matcher(text); next.find(); ) {
      String part = text.substring(start, next.start());
      if (part.chars().map(it -> it == '(' ? 1 : it == ')' ? -1 : 0).sum() <= 0) {
        parts.add(part);
        start = next.end();
      }
    }
    parts.add(text.substring(start));
    return parts;
  }

  static boolean isOnSize(String text) {
    return COMPARISON.matcher(text.toLowerCase(Locale.ROOT)).find();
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
