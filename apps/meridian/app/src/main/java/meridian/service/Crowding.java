package meridian.service;

import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Tells when one HTTP thread has more changes than it can answer. They wait in their sockets, where
 * nothing counts them. But the thread serves in rounds, each of all the sockets that are ready, so
 * a round is as long as the queue. Two long rounds in a row are overload; one may be a pause.
 * {@link LookupLine} keeps lookups from making a round long.
 */
final class Crowding {
  static final long LONG_ROUND_NANOS = 100_000_000;

  /** A short queue is always served, however slow the machine. */
  static final int ALWAYS_SERVED = 200;

  private final LongSupplier nanos;
  private long roundBeganNanos;
  private int changes;
  private boolean lastRoundWasLong;

  Crowding(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /**
   * Counts a change, and says whether to refuse it.
   *
   * @param thread runs a task after the round
   */
  boolean isTooMany(Executor thread) {
    if (changes++ == 0) {
      roundBeganNanos = nanos.getAsLong();
      thread.execute(this::endRound);
    }
    return lastRoundWasLong && isLong();
  }

  private boolean isLong() {
    return changes > ALWAYS_SERVED && nanos.getAsLong() - roundBeganNanos > LONG_ROUND_NANOS;
  }

  private void endRound() {
    lastRoundWasLong = isLong();
    changes = 0;
  }
}
