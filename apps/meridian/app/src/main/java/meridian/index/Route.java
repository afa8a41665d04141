package meridian.index;

/**
 * The answer to one lookup.
 *
 * @param time the travel time, or {@link #UNREACHABLE}
 * @param path the vertices' ids from start to end; empty if unreachable or not asked for
 * @param zoneCrossings how many destination-only zones it crosses
 */
public record Route(long time, long[] path, int zoneCrossings) {
  public static final long UNREACHABLE = -1;

  public static final Route NONE = new Route(UNREACHABLE, new long[0]);

  public Route(long time, long[] path) {
    this(time, path, 0);
  }

  public boolean reachable() {
    return time != UNREACHABLE;
  }
}
