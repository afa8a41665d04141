package meridian.transit.network;

import meridian.graph.BadInputException;
import meridian.rules.transit.TripReport;
import meridian.rules.transit.TripReport.Basis;
import meridian.rules.transit.TripReport.Moment;
import meridian.transit.CallCodes;
import meridian.transit.ServiceDays;
import org.jspecify.annotations.Nullable;

/** Turns what is reported of a few calls into a time for every event of a run. */
final class Forecast {
  static final int MOST_SECONDS_OFF = 7 * ServiceDays.DAY_SECONDS;

  private Forecast() {}

  /**
   * A delay holds until the next call that has a time.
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
      if (call != null && (isKnown(call.arrival()) || isKnown(call.departure()))) {
        int said = isKnown(CallCodes.moment(call, event)) ? event : event ^ 1;
        carried = delay(CallCodes.moment(call, said), dayStart + plan.time(said));
        isStated[event] = said == event;
      }
      times[event] = plan.times()[event] + carried;
    }
    makePossible(times, isStated, plan.times());
    return times;
  }

  static boolean isKnown(Moment moment) {
    return moment.basis() != Basis.UNKNOWN;
  }

  private static int delay(Moment moment, long planned) {
    return checked(moment.basis() == Basis.PLAN ? moment.seconds() : moment.seconds() - planned);
  }

  static int checked(long secondsOff) {
    if (secondsOff < -MOST_SECONDS_OFF || secondsOff > MOST_SECONDS_OFF) {
      throw new BadInputException("a time is more than a week off; times are seconds since 1970");
    }
    return (int) secondsOff;
  }

  /**
   * No vehicle goes back in time, or twice as fast as planned unless both times are stated.
   * Inferred times give way to stated ones, and those to earlier ones.
   */
  private static void makePossible(int[] times, boolean[] isStated, int[] plan) {
    int last = -1;
    for (int event = 0; event < times.length; event++) {
      if (!isStated[event]) continue;
      long needed = 0;
      for (int i = Math.max(last, 0); i < event; i++) needed += leastAfter(i, plan);
      if (last >= 0 && times[event] < times[last]) times[event] = (int) (times[last] + needed);
      long given = last < 0 ? needed : Math.min(needed, times[event] - times[last]);
      long left = 0;
      for (int i = event - 1; i > last; i--) {
        left += leastAfter(i, plan);
        long ahead = given == needed ? left : left * given / needed;
        times[i] = (int) Math.min(times[i], times[event] - ahead);
      }
      if (event % 2 == 1 && event > 1 && last < event - 1) {
        // The room for the last hop was counted up to this departure, so the stay gives way.
        int soonest = times[event - 2] + leastAfter(event - 2, plan);
        times[event - 1] = Math.max(times[event - 1], Math.min(soonest, times[event]));
      }
      last = event;
    }
    for (int event = 1; event < times.length; event++) {
      int least = isStated[event] || event < last ? 0 : leastAfter(event - 1, plan);
      times[event] = Math.max(times[event], times[event - 1] + least);
    }
  }

  /** The least time from an event to the next. */
  private static int leastAfter(int event, int[] plan) {
    return event % 2 == 0 ? 0 : (plan[event + 1] - plan[event]) / 2;
  }
}
