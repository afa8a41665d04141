package meridian.rules.transit;

/** One item of a timetable. Items name each other by their place among those of their kind. */
public sealed interface Entry {
  /** In place of a number that is not given. */
  int NONE = -1;

  /**
   * A stop, or a station that groups several. Its position is in millionths of a degree.
   *
   * @param zone empty where it is the timetable's
   */
  record Stop(
      String id,
      String name,
      int longitude,
      int latitude,
      int station,
      boolean isStation,
      String zone)
      implements Entry {}

  /** A line as riders know it. Its type is GTFS's {@code route_type}. */
  record Route(String id, String name, int type) implements Entry {}

  /**
   * The days on which some trips run, counted from 1970.
   *
   * @param weekdays a bit for each, with Monday's the lowest
   * @param added sorted, like {@code removed}
   */
  record Calendar(int firstDay, int lastDay, int weekdays, int[] added, int[] removed)
      implements Entry {}

  /**
   * The calls that some trips share.
   *
   * @param sequences each call's {@code stop_sequence}
   * @param doors what riders may do at each call
   */
  record Pattern(int[] stops, int[] sequences, byte[] doors) implements Entry {
    public static final byte BOARD = 1;
    public static final byte ALIGHT = 2;
  }

  /** Each call's arrival and then its departure, in seconds after the first departure. */
  record Timing(int[] times) implements Entry {}

  /**
   * A trip leaves once on each of its days, unless it {@code repeats}, as frequencies.txt says.
   *
   * @param starts sorted, in seconds of the service day
   */
  record Trip(
      String id,
      String headsign,
      int route,
      int direction,
      int calendar,
      int pattern,
      int timing,
      boolean repeats,
      int[] starts)
      implements Entry {}

  /** What the feed says of changing between two stops or stations. */
  record Transfer(Side from, Side to, Kind kind, int seconds) implements Entry {
    /** A place, and the route or trip to which the rule is limited there, if any. */
    public record Side(int stop, int route, int trip) {}

    /** How long the change takes. */
    public enum Kind {
      /** As long as any other that is so far. */
      POSSIBLE,
      /** No time, because the vehicle waits or is the same. */
      ASSURED,
      /** The rule's seconds. */
      TIMED,
      FORBIDDEN
    }
  }
}
