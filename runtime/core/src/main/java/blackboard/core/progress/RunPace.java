package blackboard.core.progress;

/**
 * Lets writes gather between runs, for a program that allows it. Much of a run's cost does not
 * depend on how many writes it has, so runs that start back to back use all the time there is.
 * journal/paced-runs.md has the measurements.
 */
final class RunPace {
  /** The next run starts this many times as long after the last as that one took. */
  private static final int LENGTHS_APART = 4;

  private long mostMillis;
  private long beganMillis;
  private long tookMillis;
  private boolean isRunning;
  private boolean hasBeenIdle = true;

  /** Sets how long after the last run's start the next may be made to wait. */
  void allow(long millis) {
    mostMillis = millis;
  }

  void runBegins(long nowMillis) {
    beganMillis = nowMillis;
    isRunning = true;
    hasBeenIdle = false;
  }

  /** Notes a moment at which every tier has ended every run. */
  void betweenRuns(boolean isNextWanted, long nowMillis) {
    if (isRunning) {
      tookMillis = nowMillis - beganMillis;
    }
    isRunning = false;
    hasBeenIdle |= !isNextWanted;
  }

  /** A write that finds the space idle is probably alone, so it starts a run at once. */
  long nextRunMillis() {
    if (hasBeenIdle) {
      return Long.MIN_VALUE;
    }
    return beganMillis
        + (isRunning ? mostMillis : Math.min(mostMillis, LENGTHS_APART * tookMillis));
  }
}
