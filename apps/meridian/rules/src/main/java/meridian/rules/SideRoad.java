package meridian.rules;

/**
 * The traffic of a road that the car's map lacks and another profile's has. All are rows at {@link
 * #KEY} of the car's space. One that is reset stays, which tells those who copy it.
 *
 * @param live its weight, {@code CLOSED} for a speed of 0, or {@code RESET} for the map's own
 * @param metres its length in the map for which that weight was made
 */
public record SideRoad(long from, long to, int live, boolean closed, Stamp stamp, double metres) {
  public static final long KEY = 0;

  /** The timer for the first of their speeds to end. */
  public record SideExpiry(long second) {}

  public static SideRoad untouched(long from, long to) {
    return new SideRoad(from, to, Edit.Traffic.RESET, false, Stamp.NONE, 0);
  }

  /** A hash, which is below the largest long, so that a range of rows can have them all. */
  public static long idOf(long from, long to) {
    return mix(mix(from) + to) >>> 2;
  }

  private static long mix(long bits) {
    long once = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    long twice = (once ^ (once >>> 27)) * 0x94d049bb133111ebL;
    return twice ^ (twice >>> 31);
  }

  public long id() {
    return idOf(from, to);
  }

  public boolean isUntouched() {
    return state() == Edit.Traffic.RESET && stamp.equals(Stamp.NONE);
  }

  /** A weight, {@code CLOSED} or {@code RESET}, apart from incidents. */
  public int state() {
    return closed ? Edit.Traffic.CLOSED : live;
  }

  /** As a cell would have it after a speed. */
  public SideRoad withSpeed(int weight, Stamp given, double length) {
    long observed = Math.max(given.observedMillis(), stamp.observedMillis());
    return given.observedMillis() != 0 && given.observedMillis() < observed
        ? this
        : new SideRoad(from, to, weight, closed, new Stamp(given.endSecond(), observed), length);
  }

  /** As a cell would have it after a row of weights. */
  public SideRoad withWeight(int weight, double length) {
    return switch (weight) {
      case Edit.Traffic.RESET -> untouched(from, to);
      case Edit.Traffic.CLOSED -> new SideRoad(from, to, live, true, stamp, metres);
      case Edit.Traffic.OPEN -> new SideRoad(from, to, live, false, stamp, metres);
      default ->
          new SideRoad(from, to, weight, false, new Stamp(0, stamp.observedMillis()), length);
    };
  }

  SideRoad expired() {
    return new SideRoad(
        from, to, Edit.Traffic.RESET, closed, new Stamp(0, stamp.observedMillis()), 0);
  }

  boolean isSound() {
    return live >= Edit.Traffic.RESET && FeedForms.isSecond(stamp.endSecond());
  }
}
