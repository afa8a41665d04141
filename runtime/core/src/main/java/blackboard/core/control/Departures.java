package blackboard.core.control;

import blackboard.wire.FormatChange;
import blackboard.wire.control.Departure;
import blackboard.wire.control.MapDelta;
import blackboard.wire.control.Member;

/**
 * Keeps each {@link Departure} in the map for as long as it matters. The time is counted down in
 * the map, so it rests on no wall clock, and a new leader loses at most one step.
 */
final class Departures {
  private static final int STEP_MINUTES = 5;

  private long countedMillis;

  /** A member that answers hears that it has left, and stops. */
  static void note(Member gone, MapDraft draft) {
    if (!gone.up()
        && !draft.map().tokens().isEmpty()
        && draft.map().level().has(FormatChange.NODE_LEASES)) {
      // One step may come at once, and another covers a slow clock at that node.
      int minutes = Departure.ALL_LEASES_MINUTES + 2 * STEP_MINUTES;
      draft.edit(new MapDelta.Depart(new Departure(gone.id(), gone.address(), minutes)));
    }
  }

  void beat(MapDraft draft, long millis) {
    countedMillis = draft.map().roll().departures().isEmpty() ? 0 : countedMillis + millis;
    if (countedMillis >= STEP_MINUTES * 60_000L) {
      countedMillis = 0;
      draft.edit(new MapDelta.AgeDepartures(STEP_MINUTES));
    }
  }
}
