package meridian.index;

/**
 * The answer to one lookup.
 *
 * @param time the travel time, or {@link #UNREACHABLE}
 * @param path the vertices' ids from start to end; empty if unreachable or not asked for
 * @param vertices for each of those, the name of its vertex or of one of its copies
 * @param zoneCrossings how many destination-only zones it crosses
 * @param metres its length, if {@link Detail#LENGTH} was asked for
 */
public record Route(long time, long[] path, long[] vertices, int zoneCrossings, double metres) {
  /** What a lookup is to find besides the time. */
  public enum Detail {
    NONE,
    LENGTH,
    PATH;

    public static Detail pathIf(boolean wanted) {
      return wanted ? PATH : NONE;
    }
  }

  public static final long UNREACHABLE = -1;

  private static final long[] NO_PATH = {};

  public static final Route NONE = new Route(UNREACHABLE);

  /** Without its path. */
  public Route(long time) {
    this(time, NO_PATH, NO_PATH);
  }

  public Route(long time, long[] path, long[] vertices) {
    this(time, path, vertices, 0, 0);
  }

  public Route withMetres(double length) {
    return new Route(time, path, vertices, zoneCrossings, length);
  }

  /** The same route, if there is one, with more time. */
  public Route plus(long more) {
    return reachable() ? new Route(time + more, path, vertices, zoneCrossings, metres) : this;
  }

  /** The other route if it takes less time, and else this one. */
  public Route orFaster(Route other) {
    return !reachable() || (other.reachable() && other.time < time) ? other : this;
  }

  public boolean reachable() {
    return time != UNREACHABLE;
  }
}
