package meridian.transit.network;

import meridian.rules.transit.Entry;

/** A sequence of berths, and the runs that are planned along it, by their start. */
public record Course(Part part, int[] berths, Run[] planned) {
  /** The place of a trip's run that starts then, or -1. */
  int placeOf(Entry.Trip trip, int start) {
    int low = 0;
    for (int high = planned.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (planned[middle].start() < start) low = middle + 1;
      else high = middle;
    }
    for (; low < planned.length && planned[low].start() == start; low++) {
      if (planned[low].trip() == trip) return low;
    }
    return -1;
  }
}
