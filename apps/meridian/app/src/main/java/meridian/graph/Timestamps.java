package meridian.graph;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;

/** The times at which speeds were measured, as feeds write them. */
public final class Timestamps {
  /** A time from the future would shut out all true readings until then. */
  private static final Duration MOST_AHEAD = Duration.ofMinutes(5);

  /** An earlier one is some other number, and its speed would silently count as overtaken. */
  private static final Instant EARLIEST = Instant.parse("2000-01-01T00:00:00Z");

  private Timestamps() {}

  /** Reads RFC 3339, or seconds since 1970, as milliseconds since 1970. */
  public static long observedMillis(String text) {
    long millis = parse(text);
    if (millis <= 0) {
      throw new BadInputException(
          "observed_at must be like 2027-01-08T14:30:00Z, or seconds since 1970, not \"%s\""
              .formatted(Numbers.shown(text)));
    }
    if (millis < EARLIEST.toEpochMilli()) {
      throw new BadInputException(
          "observed_at \"%s\" is before the year 2000; a number must be in seconds since 1970"
              .formatted(Numbers.shown(text)));
    }
    if (millis > System.currentTimeMillis() + MOST_AHEAD.toMillis()) {
      throw new BadInputException(
          "observed_at \"%s\" is over %d minutes in the future; a number must be in seconds"
              .formatted(Numbers.shown(text), MOST_AHEAD.toMinutes()));
    }
    return millis;
  }

  private static long parse(String text) {
    try {
      if (text.chars().allMatch(it -> it == '.' || (it >= '0' && it <= '9'))) {
        return Math.round(Double.parseDouble(text) * 1000);
      }
      // Databases put a space before the time, and a URL turns an offset's plus into one.
      String spelled = text.replaceFirst("^(.{10}) ", "$1T").replace(' ', '+');
      // RFC 3339 has leap seconds and fractions of any length, and java.time has neither.
      String plain =
          spelled
              .replaceFirst(":60(\\.\\d+)?(?=[Zz+-])", ":59.999")
              .replaceFirst("(\\.\\d{3})\\d+", "$1");
      return OffsetDateTime.parse(plain).toInstant().toEpochMilli();
    } catch (NumberFormatException | DateTimeException | ArithmeticException _) {
      return 0;
    }
  }
}
