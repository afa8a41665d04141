package blackboard.core.engine.tuples;

/**
 * Turns instants into times on a partition's own clock. Nothing of it is stored: each leader sets
 * it from its node's wall clock, and again whenever that is stepped.
 */
public final class WallClock {
  /** It stays this far behind, so that the jitter of readings is not taken for steps. */
  private static final long SLACK_MILLIS = 2;

  private long offsetMillis;

  /**
   * No instant is due before the clock was last set. A run has the timers that were due when it was
   * admitted, and a new leader must not find more in a run that may have ended.
   */
  private long earliestMillis = Long.MAX_VALUE;

  /** Takes readings of both clocks, and returns whether the times of instants have changed. */
  public boolean set(long epochMillis, long clockMillis) {
    long lead = epochMillis - clockMillis - offsetMillis;
    if (lead >= 0 && lead <= 2 * SLACK_MILLIS && earliestMillis != Long.MAX_VALUE) {
      return false;
    }
    offsetMillis += lead - SLACK_MILLIS;
    earliestMillis = clockMillis + 1;
    return true;
  }

  public long dueMillis(long epochMillis) {
    return Math.max(earliestMillis, epochMillis - offsetMillis);
  }

  /** The same for a timer that was due at some time before the clock was set. */
  public long movedMillis(long epochMillis, long wasDueMillis) {
    long dueMillis = dueMillis(epochMillis);
    return dueMillis == earliestMillis ? Math.min(dueMillis, wasDueMillis) : dueMillis;
  }
}
