package meridian.graph;

import java.util.regex.Pattern;

/** Numbers as users type them, with one wording for the ones that are wrong. */
public final class Numbers {
  private static final int MAX_SHOWN_CHARACTERS = 60;

  /** As data frames write a column with gaps. "1.000" may mean a thousand, so it is left out. */
  private static final Pattern WHOLE_WITH_POINT = Pattern.compile("\\d{1,15}\\.0");

  /** "1,000" may mean a thousand too. No limit here admits a larger reading of that kind. */
  private static final Pattern DECIMAL_COMMA = Pattern.compile("(?!1,000$)\\d+,\\d+");

  /** Java also reads "50d", "50f" and hexadecimal as numbers. */
  private static final Pattern DECIMAL = Pattern.compile("[-+]?[0-9.,]+([eE][-+]?\\d+)?");

  private Numbers() {}

  public static long vertexId(String text) {
    return whole(text, "vertex id", 0, Long.MAX_VALUE);
  }

  public static long whole(String text, String what, long least, long most) {
    long plain = digits(text, 0, text.length());
    if (plain >= 0 && plain >= least && plain <= most) {
      return plain;
    }
    try {
      boolean pointed = text.endsWith(".0") && WHOLE_WITH_POINT.matcher(text).matches();
      long value = Long.parseLong(text, 0, text.length() - (pointed ? 2 : 0), 10);
      if (value >= least && value <= most) {
        return value;
      }
    } catch (NumberFormatException _) {
      // Worded below, like a number out of range.
    }
    throw new BadInputException(
        "the %s must be a whole number from %d to %d, not \"%s\""
            .formatted(what, least, most, shown(text)));
  }

  public static double decimal(String text, String what, int least, int most) {
    double plain = plainDecimal(text);
    if (plain >= least && plain <= most) {
      return plain;
    }
    try {
      boolean comma = text.contains(",") && DECIMAL_COMMA.matcher(text).matches();
      double value = Double.parseDouble(comma ? text.replace(',', '.') : text);
      if (value >= least && value <= most && DECIMAL.matcher(text).matches()) {
        return value;
      }
    } catch (NumberFormatException _) {
      // Worded below, like a number out of range.
    }
    throw new BadInputException(
        "the %s must be a number from %d to %d, not \"%s\""
            .formatted(what, least, most, shown(text)));
  }

  /** Negative unless the span has 1 to 18 digits, and nothing else. */
  private static long digits(String text, int start, int end) {
    if (end == start || end - start > 18) {
      return -1;
    }
    long value = 0;
    for (int i = start; i < end; i++) {
      int digit = text.charAt(i) - '0';
      if (digit < 0 || digit > 9) {
        return -1;
      }
      value = 10 * value + digit;
    }
    return value;
  }

  /** NaN unless it is short, and digits with at most a point. Then one division is exact. */
  private static double plainDecimal(String text) {
    int point = text.indexOf('.');
    long whole = digits(text, 0, point < 0 ? text.length() : point);
    long fraction = point < 0 ? 0 : digits(text, point + 1, text.length());
    if (whole < 0 || fraction < 0 || text.length() > 15) {
      return Double.NaN;
    }
    long scale = point < 0 ? 1 : Math.powExact(10L, text.length() - point - 1);
    return (double) (whole * scale + fraction) / (double) scale;
  }

  /** A user's text, made short and safe to print. */
  public static String shown(String text) {
    String cut =
        text.length() > MAX_SHOWN_CHARACTERS
            ? text.substring(0, MAX_SHOWN_CHARACTERS) + "..."
            : text;
    return cut.strip().replaceAll("\\p{Cc}", "?");
  }
}
