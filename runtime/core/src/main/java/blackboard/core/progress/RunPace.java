package blackboard.core.progress;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Lets writes gather between runs, for a program that allows it. Much of a run's cost does not
 * depend on how many writes it has, so runs that start back to back use all the time there is.
 * journal/paced-runs.md has the measurements.
 */
final class RunPace {
  /** The next run starts up to this many times as long after the last as that one took. */
  private static final int MOST_LENGTHS_APART = 4;

  /** After a very short run there is little to save, so the next starts sooner. */
  private static final int LEAST_LENGTHS_APART = 2;

  private record Open(long run, long beganMillis) {}

  private final Deque<Open> open = new ArrayDeque<>();

  private long mostMillis;
  private long beganMillis;
  private long tookMillis;
  private boolean hasBeenIdle = true;

  /** Sets how long after the last run's start the next may be made to wait. */
  void allow(long millis) {
    mostMillis = millis;
  }

  void runBegins(long run, long nowMillis) {
    beganMillis = nowMillis;
    open.add(new Open(run, nowMillis));
    hasBeenIdle = false;
  }

  /** Notes the newest run that every tier has ended. */
  void noteEnded(long run, long nowMillis) {
    while (!open.isEmpty() && open.getFirst().run <= run) {
      tookMillis = nowMillis - open.removeFirst().beganMillis;
    }
  }

  /** Notes a moment at which every tier has ended every run. */
  void betweenRuns(boolean isNextWanted) {
    hasBeenIdle |= !isNextWanted;
  }

  /** A write that finds the space idle is probably alone, so it starts a run at once. */
  long nextRunMillis() {
    if (hasBeenIdle) {
      return Long.MIN_VALUE;
    }
    return beganMillis + (open.isEmpty() ? Math.min(mostNow(), inProportion()) : mostNow());
  }

  /** A write waits for its run and then for that to end, so a long run leaves less time to wait. */
  private long mostNow() {
    return Math.clamp(2 * mostMillis - tookMillis, mostMillis / 2, mostMillis);
  }

  /** The factor is at its most once a run takes a quarter of the pace. */
  private long inProportion() {
    double share = Math.min(1, (double) MOST_LENGTHS_APART * tookMillis / Math.max(1, mostMillis));
    return Math.round(
        tookMillis * (LEAST_LENGTHS_APART + (MOST_LENGTHS_APART - LEAST_LENGTHS_APART) * share));
  }
}
