package meridian.transit;

import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.stream.IntStream;
import meridian.graph.BadInputException;
import meridian.graph.Numbers;
import meridian.rules.transit.Entry;

/** GTFS's days and times. Days are counted from 1970, and times are seconds of such a day. */
public final class ServiceDays {
  public static final int DAY_SECONDS = 24 * 3600;

  /** The longest journeys by train and ship take a week or two. */
  private static final int MOST_HOURS = 999;

  private ServiceDays() {}

  /** A day begins twelve hours before its noon, which is not midnight when the clocks change. */
  public static long start(int day, ZoneId zone) {
    return LocalDate.ofEpochDay(day).atTime(LocalTime.NOON).atZone(zone).toEpochSecond()
        - DAY_SECONDS / 2;
  }

  public static boolean includes(Entry.Calendar calendar, int day) {
    int weekday = Math.floorMod(day + 3, 7);
    boolean isUsual =
        day >= calendar.firstDay()
            && day <= calendar.lastDay()
            && (calendar.weekdays() >> weekday & 1) != 0;
    return isUsual
        ? Arrays.binarySearch(calendar.removed(), day) < 0
        : Arrays.binarySearch(calendar.added(), day) >= 0;
  }

  /** Whether it has any day at all. */
  public static boolean hasDay(Entry.Calendar calendar) {
    return calendar.added().length > 0
        || (calendar.weekdays() != 0
            && IntStream.rangeClosed(calendar.firstDay(), calendar.lastDay())
                .anyMatch(day -> includes(calendar, day)));
  }

  public static int parseDay(String text, String what) {
    try {
      return (int) LocalDate.parse(text, DateTimeFormatter.BASIC_ISO_DATE).toEpochDay();
    } catch (DateTimeParseException _) {
      throw new BadInputException(
          "%s must be a date as YYYYMMDD, and not %s".formatted(what, Numbers.shown(text)));
    }
  }

  /** Spreadsheets drop the seconds, so those are optional. */
  public static int parseTime(String text, String what) {
    int first = text.indexOf(':');
    int second = text.indexOf(':', first + 1);
    int minutesEnd = second < 0 ? text.length() : second;
    try {
      if (first > 0) {
        int hours = Integer.parseUnsignedInt(text, 0, first, 10);
        int minutes = Integer.parseUnsignedInt(text, first + 1, minutesEnd, 10);
        int seconds =
            second < 0 ? 0 : Integer.parseUnsignedInt(text, second + 1, text.length(), 10);
        if ((hours | minutes | seconds) >= 0
            && hours <= MOST_HOURS
            && minutes < 60
            && seconds < 60) {
          return 3600 * hours + 60 * minutes + seconds;
        }
      }
    } catch (NumberFormatException _) {
      // It gets the same advice.
    }
    throw new BadInputException(
        "%s must be a time as HH:MM:SS, and not %s".formatted(what, Numbers.shown(text)));
  }
}
