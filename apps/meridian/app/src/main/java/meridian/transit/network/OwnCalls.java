package meridian.transit.network;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import meridian.graph.BadInputException;
import meridian.rules.transit.Entry;
import meridian.rules.transit.TripReport;
import meridian.rules.transit.TripReport.Basis;
import meridian.rules.transit.TripReport.Call;
import meridian.rules.transit.TripReport.Moment;
import meridian.transit.CallCodes;

/** The calls of a new or replaced trip, whose report is its only plan. */
record OwnCalls(List<Call> calls, boolean isWhole) {
  static OwnCalls of(TripReport report) {
    List<Call> made = report.calls().stream().filter(call -> !call.skipped()).toList();
    List<Call> usable =
        made.stream()
            .filter(call -> !Passes.stopId(call).isEmpty() && planned(call, 0).isPresent())
            .map(call -> withoutDelay(withoutDelay(call, 0), 1))
            .toList();
    return new OwnCalls(usable, usable.size() == made.size());
  }

  static BadInputException lacking() {
    return new BadInputException(
        "an added or replaced trip needs two stops or more, each with a stop_id, and a time or scheduled_time");
  }

  /** A delay that has no scheduled time counts from nothing. */
  private static Call withoutDelay(Call call, int event) {
    return CallCodes.moment(call, event).basis() == Basis.PLAN
        ? CallCodes.timed(call, event, Moment.UNKNOWN)
        : call;
  }

  /**
   * The scheduled time, or else the predicted one. An arrival and a departure stand in for each
   * other.
   */
  private static OptionalLong planned(Call call, int event) {
    OptionalLong time = scheduled(call, event);
    for (int side = 0; side < 2 && time.isEmpty(); side++) {
      Moment moment = CallCodes.moment(call, event ^ side);
      if (moment.basis() == Basis.EPOCH) time = OptionalLong.of(moment.seconds());
    }
    return time;
  }

  private static OptionalLong scheduled(Call call, int event) {
    OptionalLong time = CallCodes.scheduled(call, event);
    return time.isPresent() ? time : CallCodes.scheduled(call, event ^ 1);
  }

  boolean makeATrip() {
    return calls.size() >= 2;
  }

  boolean areScheduled() {
    return calls.stream().allMatch(call -> scheduled(call, 0).isPresent());
  }

  /** In seconds since 1970. */
  long start() {
    return planned(calls.getFirst(), 0).orElseThrow();
  }

  Run plan(Entry.Trip trip, long dayStart) {
    int[] times = new int[2 * calls.size()];
    for (int event = 0; event < times.length; event++) {
      int time = Forecast.checked(planned(calls.get(event / 2), event).orElseThrow() - dayStart);
      times[event] = event == 0 ? time : Math.max(time, times[event - 1]);
    }
    byte[] doors = new byte[calls.size()];
    Arrays.fill(doors, (byte) (Entry.Pattern.BOARD | Entry.Pattern.ALIGHT));
    return Run.of(trip, 0, times, doors, false);
  }
}
