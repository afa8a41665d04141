package meridian.osm;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Whether a large family car fits. A limit that is no number, such as "default", admits it. */
final class SizeLimits {
  static final double WIDTH_METRES = 1.9;

  /** In metres or tonnes. */
  private record Size(String key, double car) {}

  private static final List<Size> SIZES =
      List.of(
          new Size("maxwidth", WIDTH_METRES),
          new Size("maxwidth:physical", WIDTH_METRES),
          new Size("maxheight", 2),
          new Size("maxheight:physical", 2),
          new Size("maxlength", 4.8),
          new Size("maxweight", 2),
          new Size("maxweightrating", 2.5),
          new Size("maxaxleload", 1.1));

  private static final Pattern FEET =
      Pattern.compile(
          "(\\d+(?:\\.\\d+)?) ?(?:['′’]|ft|feet|foot)[ -]*"
              + "(?:(\\d+(?:\\.\\d+)?) ?(?:[\"″”]|''|in|inch|inches)?)?");
  private static final Pattern AMOUNT = Pattern.compile("(\\d+(?:[.,]\\d+)?) ?([a-z]*)");

  /** In these small units, a comma before three digits sets off thousands. */
  private static final Pattern THOUSANDS = Pattern.compile("\\d{1,3}(?:,\\d{3})+ ?(?:kg|lbs?)");

  private SizeLimits() {}

  static Verdict judge(Map<String, String> tags, String direction) {
    Verdict verdict = Verdict.OPEN;
    for (Size size : SIZES) {
      String directed = size.key() + ":" + direction;
      verdict =
          verdict.and(judge(tags, tags.containsKey(directed) ? directed : size.key(), size.car()));
    }
    return verdict;
  }

  static Verdict judge(Map<String, String> tags, String key, double car) {
    String limits = tags.get(key);
    for (String limit : limits == null ? new String[0] : limits.split(";", -1)) {
      double amount = amount(limit);
      if (amount > 0 && amount < car) {
        return Verdict.closed("that a car is too large or heavy for", tags, key);
      }
    }
    return Verdict.OPEN;
  }

  /** Whether a tag is a limit with a number that means nothing here, and so admits the car. */
  static boolean isUnreadable(String key, String limits) {
    return key.startsWith("max")
        && SIZES.stream()
            .anyMatch(size ->
                key.startsWith(size.key())
                    && key.substring(size.key().length()).matches("|:forward|:backward"))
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
  private static double amount(String limit) {
    String text = limit.strip().toLowerCase(Locale.ROOT);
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
