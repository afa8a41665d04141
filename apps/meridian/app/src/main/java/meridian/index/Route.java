package meridian.index;

/**
 * The answer to one lookup.
 *
 * @param time the least travel time, or {@link #UNREACHABLE}
 * @param path the vertices' ids from start to end; empty if unreachable or not asked for
 */
public record Route(long time, long[] path) {
  public static final long UNREACHABLE = -1;

  public static final Route NONE = new Route(UNREACHABLE, new long[0]);

  public boolean reachable() {
    return time != UNREACHABLE;
  }
}
