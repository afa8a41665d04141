package meridian.service;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Tells when one HTTP thread has more requests than it can answer. They wait in their sockets,
 * where nothing counts them. But the thread serves in rounds, each of all the sockets that are
 * ready, so a round is as long as the queue. Two long rounds in a row are overload; one may be a
 * pause. Writes are then refused, but lookups only if it is they that fill the rounds.
 */
final class Crowding {
  static final long LONG_ROUND_NANOS = 100_000_000;

  /** A short queue is always served, however slow the machine. */
  static final int ALWAYS_SERVED = 200;

  /** Roughly how many lookups cost as much as starting a write, or answering one. */
  private static final int LOOKUPS_PER_WRITE_STEP = 2;

  private final LongSupplier nanos;
  private final AtomicInteger writeSteps = new AtomicInteger();
  private int lookups;
  private boolean lastRoundWasOfLookups;
  private long roundBeganNanos;
  private int requests;
  private boolean lastRoundWasLong;

  Crowding(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /**
   * Counts a lookup, and says whether to refuse it.
   *
   * @param thread runs a task after the round
   */
  boolean isTooMany(Executor thread) {
    lookups++;
    return isCrowded(thread) && lastRoundWasOfLookups && isOfLookups();
  }

  /** The same for a write. */
  boolean isTooManyToWrite(Executor thread) {
    boolean crowded = isCrowded(thread);
    if (!crowded) writeSteps.incrementAndGet();
    return crowded;
  }

  /** Notes that a write's reply will be sent by this thread. Any thread may call this. */
  void writeEnded() {
    writeSteps.incrementAndGet();
  }

  private boolean isCrowded(Executor thread) {
    if (requests++ == 0) {
      roundBeganNanos = nanos.getAsLong();
      thread.execute(this::endRound);
    }
    return lastRoundWasLong && isLong();
  }

  private boolean isLong() {
    return requests > ALWAYS_SERVED && nanos.getAsLong() - roundBeganNanos > LONG_ROUND_NANOS;
  }

  private boolean isOfLookups() {
    return lookups > LOOKUPS_PER_WRITE_STEP * writeSteps.get();
  }

  private void endRound() {
    lastRoundWasLong = isLong();
    lastRoundWasOfLookups = isOfLookups();
    requests = 0;
    lookups = 0;
    writeSteps.set(0);
  }
}
