package meridian.service;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The traffic that this service has taken in and that its answers do not show yet. Rows are saved
 * faster than runs can apply them, so without a bound freshness would fall behind without end.
 */
final class Backlog {
  /** It is full only if it is also too old, so neither a burst nor a pause fills it. */
  static final long MOST_ROWS = 100_000;

  private static final Duration LONGEST_HOLD = Duration.ofSeconds(2);

  /** The rows of one request. */
  static final class Entry {
    private final long takenNanos;
    private final int rows;
    private volatile long run = Long.MAX_VALUE;

    private Entry(long takenNanos, int rows) {
      this.takenNanos = takenNanos;
      this.rows = rows;
    }

    /** Notes the run that will show them, or 0 if the write failed. */
    void shownIn(long run) {
      this.run = run;
    }
  }

  private final LongSupplier nanos;
  private final long oldestNanos;
  private final Queue<Entry> entries = new ArrayDeque<>();
  private long rows;

  Backlog(LongSupplier nanos, Duration maxLag) {
    this.oldestNanos = maxLag.toNanos();
    this.nanos = nanos;
  }

  /** Waits for a run to be shown, and gives the newest that is. It fails once its time is over. */
  interface Runs {
    CompletableFuture<Long> await(long run, Duration patience);
  }

  /**
   * Holds a large request for a while if the backlog is half way to full. Otherwise a dump would
   * fill it, and other feeds' rows would be refused. It never fails.
   */
  CompletableFuture<Boolean> giveWay(long shownRun, Runs runs) {
    return giveWay(shownRun, runs, nanos.getAsLong() + LONGEST_HOLD.toNanos());
  }

  private CompletableFuture<Boolean> giveWay(long shownRun, Runs runs, long endNanos) {
    long leftNanos = endNanos - nanos.getAsLong();
    if (leftNanos <= 0 || !isBehind(shownRun, oldestNanos / 2)) {
      return CompletableFuture.completedFuture(true);
    }
    return runs.await(shownRun + 1, Duration.ofNanos(leftNanos))
        .thenCompose(later -> giveWay(later, runs, endNanos))
        .exceptionally(_ -> true);
  }

  private synchronized boolean isBehind(long shownRun, long byNanos) {
    while (!entries.isEmpty() && entries.element().run <= shownRun) {
      rows -= entries.remove().rows;
    }
    return rows > MOST_ROWS && nanos.getAsLong() - entries.element().takenNanos > byNanos;
  }

  /** Adds some rows, or returns null if it is full. */
  synchronized @Nullable Entry add(int count, long shownRun) {
    if (isBehind(shownRun, oldestNanos)) {
      return null;
    }
    var entry = new Entry(nanos.getAsLong(), count);
    entries.add(entry);
    rows += count;
    return entry;
  }
}
