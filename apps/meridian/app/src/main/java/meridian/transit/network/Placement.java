package meridian.transit.network;

import org.jspecify.annotations.Nullable;

/**
 * What a report means in one network.
 *
 * @param order among several with one subject, the highest counts
 * @param run null if it is cancelled
 * @param detour the run's own course, unless it keeps to a planned one
 * @param displaced the planned run for which this one stands, if its trip keeps only a headway
 * @param twin the name by which an older feed adds the same run, if this one is a duplicate
 */
record Placement(
    long order,
    Subject subject,
    int day,
    @Nullable Run run,
    @Nullable Course detour,
    @Nullable Planned displaced,
    @Nullable Subject twin) {
  Placement(
      long order,
      Subject subject,
      int day,
      @Nullable Run run,
      @Nullable Course detour,
      @Nullable Planned displaced) {
    this(order, subject, day, run, detour, displaced, null);
  }

  /** The run that a report is about. */
  sealed interface Subject {}

  /** One of a course's planned runs, on a day. */
  record Planned(int course, int run, int day) implements Subject {}

  /** One that no timetable has, by what its feed calls it. */
  record Unplanned(long timetable, String trip, int day, int start) implements Subject {}
}
