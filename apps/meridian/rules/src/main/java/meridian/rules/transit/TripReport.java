package meridian.rules.transit;

import java.util.List;
import java.util.OptionalInt;

/**
 * What a real-time feed says of one trip on one day. It keeps the feed's own ids, so that it still
 * applies once its timetable is replaced. Text that is not given is empty.
 *
 * @param timetable its {@link Edition#lineage}
 * @param copy the id of the new trip, if this one is duplicated, and the trip's own if it is new or
 *     an extra run is meant
 * @param day the service day, counted from 1970
 * @param start the planned first departure, in seconds of that day
 * @param madeAt in seconds since 1970; the nearest day is meant if none is given
 * @param delay in seconds, up to the first call that has a report of its own
 */
public record TripReport(
    long timetable,
    Kind kind,
    String trip,
    String copy,
    String route,
    OptionalInt direction,
    OptionalInt day,
    OptionalInt start,
    long madeAt,
    OptionalInt delay,
    List<Call> calls) {

  /** The same, once it is known which timetable it is for. */
  public TripReport pinned(long lineage, List<Call> placedCalls) {
    return new TripReport(
        lineage, kind, trip, copy, route, direction, day, start, madeAt, delay, placedCalls);
  }

  /** The same, once it is known which of the trip's runs it is for. */
  public TripReport renamed(Kind newKind, String newCopy, OptionalInt newStart) {
    return new TripReport(
        timetable, newKind, trip, newCopy, route, direction, day, newStart, madeAt, delay, calls);
  }

  /** How the trip stands to the timetable. */
  public enum Kind {
    PLANNED,
    CANCELLED,
    /** It is in no timetable, and its calls are all that it has. */
    ADDED,
    /** It makes these calls instead of the planned ones. */
    REROUTED,
    DUPLICATED
  }

  /**
   * One call at a stop.
   *
   * @param sequence {@link Entry#NONE} if only the stop is given; its upper half may hold doors and
   *     delays
   * @param movedTo the stop that is used instead, such as another platform
   */
  public record Call(
      long sequence,
      String stop,
      String movedTo,
      boolean skipped,
      Moment arrival,
      Moment departure) {}

  /** When something happens. */
  public record Moment(Basis basis, long seconds) {
    public static final Moment UNKNOWN = new Moment(Basis.UNKNOWN, 0);
  }

  /** What a moment's seconds count from. */
  public enum Basis {
    UNKNOWN,
    PLAN,
    EPOCH
  }
}
