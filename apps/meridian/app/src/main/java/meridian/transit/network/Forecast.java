package meridian.transit.network;

import meridian.graph.BadInputException;
import meridian.rules.transit.TripReport;
import meridian.rules.transit.TripReport.Basis;
import meridian.rules.transit.TripReport.Moment;
import meridian.transit.ServiceDays;
import org.jspecify.annotations.Nullable;

/** Turns what is reported of a few calls into a time for every event of a run. */
final class Forecast {
  static final int MOST_SECONDS_OFF = 7 * ServiceDays.DAY_SECONDS;

  private Forecast() {}

  /**
   * A delay holds until the next call that has a report. One without data ends it.
   *
   * @param calls the report of each of the plan's calls, if any
   * @return counted from the plan's start
   */
  static int[] times(Run plan, long dayStart, int delay, TripReport.@Nullable Call[] calls) {
    int[] times = new int[plan.times().length];
    boolean[] isStated = new boolean[times.length];
    int carried = checked(delay);
    for (int event = 0; event < times.length; event++) {
      TripReport.Call call = calls[event / 2];
      if (call != null && !call.skipped()) {
        int said = isKnown(moment(call, event)) ? event : event ^ 1;
        carried = delay(moment(call, said), dayStart + plan.time(said));
        isStated[event] = said == event;
      }
      times[event] = plan.times()[event] + carried;
    }
    makeRise(times, isStated);
    return times;
  }

  static boolean isKnown(Moment moment) {
    return moment.basis() != Basis.UNKNOWN;
  }

  private static Moment moment(TripReport.Call call, int event) {
    return event % 2 == 0 ? call.arrival() : call.departure();
  }

  private static int delay(Moment moment, long planned) {
    return switch (moment.basis()) {
      case UNKNOWN -> 0;
      case PLAN -> checked(moment.seconds());
      case EPOCH -> checked(moment.seconds() - planned);
    };
  }

  static int checked(long secondsOff) {
    if (secondsOff < -MOST_SECONDS_OFF || secondsOff > MOST_SECONDS_OFF) {
      throw new BadInputException("a time is more than a week off; times are seconds since 1970");
    }
    return (int) secondsOff;
  }

  /** No vehicle goes back in time. Inferred times give way to stated ones, and those to earlier. */
  static void makeRise(int[] times, boolean[] isStated) {
    int floor = Integer.MIN_VALUE;
    for (int event = 0; event < times.length; event++) {
      if (isStated[event]) {
        floor = Math.max(floor, times[event]);
        times[event] = floor;
      }
    }
    int ceiling = Integer.MAX_VALUE;
    for (int event = times.length - 1; event >= 0; event--) {
      if (isStated[event]) ceiling = times[event];
      else times[event] = Math.min(times[event], ceiling);
    }
    for (int event = 1; event < times.length; event++) {
      times[event] = Math.max(times[event], times[event - 1]);
    }
  }
}
