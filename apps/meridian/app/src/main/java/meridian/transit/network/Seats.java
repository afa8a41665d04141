package meridian.transit.network;

import static meridian.rules.transit.Entry.NONE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.rules.transit.Entry;
import meridian.transit.ServiceDays;
import meridian.transit.Timetable;

/**
 * Where riders may stay in a vehicle that ends one trip and begins another. A seat belongs to one
 * end of a trip, whatever its platform and doors. Its number is negative, and so is no berth's.
 */
public final class Seats {
  /** The seats at a course's first and last calls. Either may be none. */
  public record Ends(int first, int last) {
    static final Ends NEITHER = new Ends(NONE, NONE);
  }

  /** The seat in the other trip, whose service day is so many days later. */
  public record Sequel(int seat, int days) {}

  record TripEnd(long lineage, int trip, boolean isLast) {}

  private final Map<TripEnd, Integer> numbers = new HashMap<>();
  private final List<TripEnd> ends = new ArrayList<>();
  private final List<List<Sequel>> sequels = new ArrayList<>();

  Seats(List<Part> parts, Stops stops) {
    for (Part part : parts) {
      for (Entry.Transfer rule : part.timetable.transfers()) {
        if (!joinsEnds(rule, part, stops)) continue;
        int from = number(new TripEnd(part.lineage, rule.from().trip(), true));
        int to = number(new TripEnd(part.lineage, rule.to().trip(), false));
        int days = daysBetween(rule, part.timetable);
        sequels(from).add(new Sequel(to, days));
        sequels(to).add(new Sequel(from, -days));
      }
    }
  }

  /** A rule for staying seated that names another stop of a trip is a timed transfer there. */
  static boolean joinsEnds(Entry.Transfer rule, Part part, Stops stops) {
    return rule.seconds() == Timetable.IN_SEAT
        && isAtEnd(rule.from(), true, part, stops)
        && isAtEnd(rule.to(), false, part, stops);
  }

  private static boolean isAtEnd(Entry.Transfer.Side side, boolean isLast, Part part, Stops stops) {
    Timetable timetable = part.timetable;
    int[] calls = timetable.patterns().get(timetable.trips().get(side.trip()).pattern()).stops();
    return stops.station(part.firstStop + calls[isLast ? calls.length - 1 : 0])
        == stops.station(part.firstStop + side.stop());
  }

  /** A trip that ends at 24:10 may go on as one that the next day has at 00:15. */
  private static int daysBetween(Entry.Transfer rule, Timetable timetable) {
    Entry.Trip first = timetable.trips().get(rule.from().trip());
    Entry.Trip second = timetable.trips().get(rule.to().trip());
    if (first.repeats() || second.repeats()) return 0;
    int[] times = timetable.timings().get(first.timing()).times();
    int arrival = first.starts()[0] + times[times.length - 2];
    return Math.ceilDiv(arrival - second.starts()[0], ServiceDays.DAY_SECONDS);
  }

  private int number(TripEnd end) {
    return numbers.computeIfAbsent(
        end,
        _ -> {
          ends.add(end);
          sequels.add(new ArrayList<>(1));
          return NONE - sequels.size();
        });
  }

  public int count() {
    return sequels.size();
  }

  /** From a trip's last call they lead onward, and from its first they lead back. */
  public List<Sequel> sequels(int seat) {
    return sequels.get(NONE - 1 - seat);
  }

  TripEnd endOf(int seat) {
    return ends.get(NONE - 1 - seat);
  }

  Ends of(Part part, int trip) {
    int first = numbers.getOrDefault(new TripEnd(part.lineage, trip, false), NONE);
    int last = numbers.getOrDefault(new TripEnd(part.lineage, trip, true), NONE);
    return first == NONE && last == NONE ? Ends.NEITHER : new Ends(first, last);
  }
}
