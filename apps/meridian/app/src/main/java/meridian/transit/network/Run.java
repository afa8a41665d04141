package meridian.transit.network;

import meridian.rules.transit.Entry;
import org.jspecify.annotations.Nullable;

/**
 * One vehicle's way along a course. Its events are each call's arrival and then its departure.
 *
 * @param start in seconds of its service day
 * @param times each event's, counted from the start; they never fall
 * @param plan what the timetable says of the same calls, if this is a report of those
 * @param timing times that other runs may share; each event is from {@code leastShift} to {@code
 *     mostShift} after its time there, which orders most runs without a look at their events
 */
public record Run(
    Entry.Trip trip,
    int start,
    int[] times,
    byte[] doors,
    boolean isLive,
    @Nullable Run plan,
    int[] timing,
    int leastShift,
    int mostShift) {

  static Run of(Entry.Trip trip, int start, int[] times, byte[] doors, boolean isLive) {
    return new Run(trip, start, times, doors, isLive, null, times, start, start);
  }

  /** What a report makes of this planned run. */
  Run reported(int[] liveTimes, byte[] liveDoors) {
    int least = Integer.MAX_VALUE;
    int most = Integer.MIN_VALUE;
    for (int event = 0; event < times.length; event++) {
      least = Math.min(least, liveTimes[event] - times[event]);
      most = Math.max(most, liveTimes[event] - times[event]);
    }
    // One that is equally late throughout needs no times of its own.
    return least == most
        ? new Run(
            trip, start + least, times, liveDoors, true, this, times, start + least, start + most)
        : new Run(
            trip, start, liveTimes, liveDoors, true, this, times, start + least, start + most);
  }

  public int time(int event) {
    return start + times[event];
  }

  int end() {
    return time(times.length - 1);
  }

  boolean isNeverAheadOf(Run other) {
    if (timing == other.timing && leastShift >= other.mostShift) return true;
    for (int event = times.length - 1; event >= 0; event--) {
      if (time(event) < other.time(event)) return false;
    }
    return true;
  }
}
