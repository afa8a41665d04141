package meridian.transit.network;

import java.util.Arrays;
import meridian.rules.transit.Entry;

/**
 * A sequence of berths, and the runs that are planned along it, by their start.
 *
 * @param starts those of the runs, side by side, since a search among the runs waits for memory
 */
public record Course(Part part, int[] berths, Seats.Ends seats, Run[] planned, int[] starts) {
  Course(Part part, int[] berths, Seats.Ends seats, Run[] planned) {
    this(part, berths, seats, planned, Arrays.stream(planned).mapToInt(Run::start).toArray());
  }

  /** The place of a trip's run that starts then, or -1. */
  int placeOf(Entry.Trip trip, int start) {
    int low = 0;
    for (int high = planned.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (starts[middle] < start) low = middle + 1;
      else high = middle;
    }
    for (; low < planned.length && starts[low] == start; low++) {
      if (planned[low].trip() == trip) return low;
    }
    return -1;
  }
}
