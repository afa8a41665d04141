package meridian.osm;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Whether a vehicle fits. A limit that is no number, such as "default", admits it. */
final class SizeLimits {
  /** What a height of "below_default" is taken for. The default is 4 m or more. */
  private static final double LOW_METRES = 3.5;

  private record Limit(String key, ToDoubleFunction<Profile.Size> measure) {}

  private static final List<Limit> LIMITS =
      List.of(
          new Limit("maxwidth", Profile.Size::width),
          new Limit("maxwidth:physical", Profile.Size::width),
          new Limit("maxheight", Profile.Size::height),
          new Limit("maxheight:physical", Profile.Size::height),
          new Limit("maxheight:legal", Profile.Size::height),
          new Limit("maxlength", Profile.Size::length),
          new Limit("maxweight", Profile.Size::weight),
          new Limit("maxweightrating", Profile.Size::weightRating),
          new Limit("maxgcweight", Profile.Size::weightRating),
          new Limit("maxaxleload", Profile.Size::axleLoad));

  private static final Pattern FEET =
      Pattern.compile(
          "(\\d+(?:\\.\\d+)?) ?(?:['′’]|ft|feet|foot)[ -]*"
              + "(?:(\\d+(?:\\.\\d+)?) ?(?:[\"″”]|''|in|inch|inches)?)?");
  private static final Pattern AMOUNT = Pattern.compile("(\\d+(?:[.,]\\d+)?) ?([a-z]*)");

  private static final Pattern METRES_AND_CENTIMETRES = Pattern.compile("^(\\d)m(\\d\\d)$");

  /** In these small units, a comma before three digits sets off thousands. */
  private static final Pattern THOUSANDS = Pattern.compile("\\d{1,3}(?:,\\d{3})+ ?(?:kg|lbs?)");

  private SizeLimits() {}

  /** A limit that names the profile's own key takes the place of the others. */
  static Verdict judge(Map<String, String> tags, Profile profile, String direction) {
    if (tags.keySet().stream().noneMatch(key -> key.startsWith("max"))) {
      return Verdict.OPEN;
    }
    Verdict verdict = Verdict.OPEN;
    for (Limit limit : LIMITS) {
      List<String> keys = keysOf(limit.key() + ":" + profile.ownKey(), tags, direction);
      if (keys.isEmpty()) {
        keys =
            Stream.concat(
                    Stream.of(""),
                    Stream.concat(profile.modes().stream(), profile.barredWith().stream())
                        .map(":"::concat))
                .flatMap(mode -> keysOf(limit.key() + mode, tags, direction).stream())
                .toList();
      }
      for (String key : keys) {
        verdict = verdict.and(judge(tags, profile, key, limit.measure()));
      }
    }
    return verdict;
  }

  /** A key's forms for the whole way and for its lanes, each for this direction if it has that. */
  private static List<String> keysOf(String key, Map<String, String> tags, String direction) {
    return Stream.of(key, key + ":lanes")
        .map(form -> tags.containsKey(form + ":" + direction) ? form + ":" + direction : form)
        .filter(tags::containsKey)
        .toList();
  }

  /** By the width of the way or opening itself. */
  static Verdict judgeWidth(Map<String, String> tags, Profile profile) {
    return judge(tags, profile, "width", Profile.Size::width);
  }

  static boolean statesHeight(Map<String, String> tags) {
    return Stream.of("maxheight", "maxheight:physical")
        .anyMatch(key -> amount(tags.getOrDefault(key, "")) > 0);
  }

  private static Verdict judge(
      Map<String, String> tags,
      Profile profile,
      String key,
      ToDoubleFunction<Profile.Size> measure) {
    String lanes = tags.get(key);
    double size = measure.applyAsDouble(profile.size());
    return lanes != null && Stream.of(lanes.split("\\|", -1)).allMatch(it -> bars(key, it, size))
        ? Verdict.closed("that " + profile.one() + " is too large or heavy for", tags, key)
        : Verdict.OPEN;
  }

  private static boolean bars(String key, String limits, double size) {
    return Stream.of(limits.split(";", -1))
        .mapToDouble(it ->
            key.startsWith("maxheight") && it.equals("below_default") ? LOW_METRES : amount(it))
        .anyMatch(amount -> amount > 0 && amount < size);
  }

  /** Whether a tag is a limit with a number that means nothing here, and so admits the profile. */
  static boolean isUnreadable(Profile profile, String key, String limits) {
    return key.startsWith("max")
        && LIMITS.stream()
            .anyMatch(limit ->
                key.startsWith(limit.key())
                    && limit.measure().applyAsDouble(profile.size()) > 0
                    && key.substring(limit.key().length())
                        .matches("(:" + profile.ownKey() + ")?(:forward|:backward)?"))
        && Stream.of(limits.split(";", -1))
            .anyMatch(it -> amount(it) == 0 && it.matches(".*\\d.*"));
  }

  private static double unit(String name) {
    return switch (name) {
      case "", "m", "meter", "meters", "metre", "metres", "t", "ton", "tons", "tonne", "tonnes" ->
          1;
      case "cm" -> 0.01;
      case "in" -> 0.0254;
      case "mm", "kg" -> 0.001;
      case "lb", "lbs" -> 0.0004536;
      case "st" -> 0.9072;
      case "lt" -> 1.016;
      case "ft" -> 0.3048;
      default -> 0;
    };
  }

  /** In metres or tonnes; 0 if it is unreadable. */
  static double amount(String limit) {
    String text =
        METRES_AND_CENTIMETRES
            .matcher(limit.strip().toLowerCase(Locale.ROOT))
            .replaceFirst("$1.$2");
    Matcher feet = FEET.matcher(text);
    if (feet.matches()) {
      double inches = feet.group(2) == null ? 0 : Double.parseDouble(feet.group(2));
      return (Double.parseDouble(feet.group(1)) * 12 + inches) * 0.0254;
    }
    Matcher amount =
        AMOUNT.matcher(THOUSANDS.matcher(text).matches() ? text.replace(",", "") : text);
    return amount.matches()
        ? Double.parseDouble(amount.group(1).replace(',', '.')) * unit(amount.group(2))
        : 0;
  }
}
