package meridian.transit.gtfs;

import java.time.DayOfWeek;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import meridian.graph.BadInputException;
import meridian.rules.transit.Entry;

/** Reads calendar.txt and calendar_dates.txt, of which a feed needs at least one. */
final class Calendars {
  private static final String WEEKS = "calendar.txt";
  private static final String DATES = "calendar_dates.txt";
  private static final String ID = "service_id";
  private static final List<String> WEEKDAYS =
      Arrays.stream(DayOfWeek.values()).map(day -> day.name().toLowerCase(Locale.ROOT)).toList();

  private record Draft(int firstDay, int lastDay, int weekdays, Map<Integer, Boolean> exceptions) {
    int[] days(boolean runs) {
      return exceptions.entrySet().stream()
          .filter(it -> it.getValue() == runs)
          .mapToInt(Map.Entry::getKey)
          .sorted()
          .toArray();
    }
  }

  final Ids ids;
  private final List<Draft> drafts = new ArrayList<>();

  Calendars(FeedFiles files) {
    ids = new Ids(files, WEEKS + " or " + DATES);
    if (!files.has(WEEKS) && !files.has(DATES)) {
      throw files.bad("it has neither " + WEEKS + " nor " + DATES + ", so no trip has a day");
    }
    files.readIfThere(
        WEEKS,
        Stream.concat(Stream.of(ID, "start_date", "end_date"), WEEKDAYS.stream()).toList(),
        this::addWeeks);
    files.readIfThere(DATES, List.of(ID, "date", "exception_type"), this::addException);
  }

  private void addWeeks(Row row) {
    int weekdays = 0;
    for (int i = 0; i < WEEKDAYS.size(); i++) weekdays |= row.number(WEEKDAYS.get(i), 0, 1) << i;
    var draft = new Draft(row.day("start_date"), row.day("end_date"), weekdays, new HashMap<>());
    if (draft.lastDay() < draft.firstDay()) {
      throw new BadInputException("end_date is before start_date");
    }
    if (ids.define(row, ID)) drafts.add(draft);
  }

  private void addException(Row row) {
    if (ids.find(row.required(ID)) == Entry.NONE) {
      ids.define(row, ID);
      drafts.add(new Draft(0, 0, 0, new HashMap<>()));
    }
    boolean runs = row.number("exception_type", 1, 2) == 1;
    Boolean earlier = drafts.get(ids.require(row, ID)).exceptions().put(row.day("date"), runs);
    if (earlier != null && earlier != runs) {
      throw new BadInputException("an earlier line says the opposite of this service and date");
    }
  }

  List<Entry.Calendar> all() {
    return drafts.stream()
        .map(it ->
            new Entry.Calendar(
                it.firstDay(), it.lastDay(), it.weekdays(), it.days(true), it.days(false)))
        .toList();
  }
}
