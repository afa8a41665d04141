package blackboard.web;

import java.util.function.LongSupplier;

/**
 * Adds up the time for which this process has stood still, as under SIGSTOP or in a frozen
 * container. HTTP does not say when a request was sent, and its caller may have given up since, and
 * gone on elsewhere. So each socket keeps the total from when it was last known to be empty.
 */
final class Pauses {
  /** Someone must call {@link #beat} this often. */
  static final long BEAT_MILLIS = 200;

  private static final long LEAST_NANOS = 1_000_000_000;

  private record Beat(long nanos, long totalNanos) {}

  private final LongSupplier clock;
  private volatile Beat last;

  Pauses(LongSupplier clock) {
    this.clock = clock;
    last = new Beat(clock.getAsLong(), 0);
  }

  /** Gives the total. */
  long beat() {
    long now = clock.getAsLong();
    last = new Beat(now, totalAt(now));
    return last.totalNanos;
  }

  /** It includes a pause that has only just ended, since any thread may be the first to wake. */
  long totalNanos() {
    return totalAt(clock.getAsLong());
  }

  private long totalAt(long now) {
    Beat before = last;
    long gap = now - before.nanos;
    return before.totalNanos + (gap < LEAST_NANOS ? 0 : gap);
  }
}
