package meridian.transit.network;

import meridian.rules.transit.Entry;
import org.jspecify.annotations.Nullable;

/**
 * One vehicle's way along a course. Its events are each call's arrival and then its departure.
 *
 * @param start in seconds of its service day
 * @param times each event's, counted from the start; they never fall
 * @param plan what the timetable says of the same calls, if this is a report of those
 */
public record Run(
    Entry.Trip trip, int start, int[] times, byte[] doors, boolean isLive, @Nullable Run plan) {
  public int time(int event) {
    return start + times[event];
  }

  int end() {
    return time(times.length - 1);
  }

  boolean isNeverAheadOf(Run other) {
    if (times == other.times) return start >= other.start;
    for (int event = 0; event < times.length; event++) {
      if (time(event) < other.time(event)) return false;
    }
    return true;
  }
}
