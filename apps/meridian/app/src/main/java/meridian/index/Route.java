package meridian.index;

/**
 * The answer to one lookup.
 *
 * @param time the travel time, or {@link #UNREACHABLE}
 * @param path the vertices' ids from start to end; empty if unreachable or not asked for
 * @param vertices for each of those, the name of its vertex or of one of its copies
 * @param zoneCrossings how many destination-only zones it crosses
 */
public record Route(long time, long[] path, long[] vertices, int zoneCrossings) {
  public static final long UNREACHABLE = -1;

  private static final long[] NO_PATH = {};

  public static final Route NONE = new Route(UNREACHABLE);

  /** Without its path. */
  public Route(long time) {
    this(time, NO_PATH, NO_PATH, 0);
  }

  /** The same route, if there is one, with more time. */
  public Route plus(long more) {
    return reachable() ? new Route(time + more, path, vertices, zoneCrossings) : this;
  }

  /** The other route if it takes less time, and else this one. */
  public Route orFaster(Route other) {
    return !reachable() || (other.reachable() && other.time < time) ? other : this;
  }

  public boolean reachable() {
    return time != UNREACHABLE;
  }
}
