package blackboard.web;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * The times for which this process has stood still, as under SIGSTOP or in a frozen container. A
 * caller that gave up meanwhile may have sent no hang-up, if its machine died or it has a proxy.
 */
final class ProcessFreezes {
  /** Someone must call {@link #beat} this often. */
  static final long BEAT_MILLIS = 200;

  private static final long LEAST_NANOS = 1_000_000_000;

  /** So many add up to more than any change may wait. */
  private static final int MOST_KEPT = 16;

  private record Pause(long beatNanos, long lengthNanos) {
    /** Other threads may have run a little after the beat before it, and before the one after. */
    long nanosAfter(long nanos) {
      return lengthNanos >= LEAST_NANOS && nanos - beatNanos < lengthNanos / 2 ? lengthNanos : 0;
    }
  }

  private final LongSupplier clock;
  private final ArrayDeque<Pause> latest = new ArrayDeque<>();
  private long beatNanos;

  ProcessFreezes(LongSupplier clock) {
    this.clock = clock;
    beatNanos = clock.getAsLong();
  }

  synchronized void beat() {
    Pause gap = sinceBeat();
    if (gap.lengthNanos >= LEAST_NANOS) latest.add(gap);
    if (latest.size() > MOST_KEPT) latest.remove();
    beatNanos += gap.lengthNanos;
  }

  /** It includes a pause that has only just ended, since any thread may be the first to wake. */
  synchronized long nanosSince(long nanos) {
    long total = sinceBeat().nanosAfter(nanos);
    for (Pause pause : latest) total += pause.nanosAfter(nanos);
    return total;
  }

  private Pause sinceBeat() {
    return new Pause(beatNanos, clock.getAsLong() - beatNanos);
  }
}
