package meridian.service;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The traffic that this service has taken in and that its answers do not show yet. Rows are saved
 * faster than runs can apply them, so without a bound freshness would fall behind without end.
 */
final class Backlog {
  /** It is full only if it is also too old, so neither a burst nor a pause fills it. */
  static final long MOST_ROWS = 100_000;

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

  /** Adds some rows, or returns null if it is full. */
  synchronized @Nullable Entry add(int count, long shownRun) {
    while (!entries.isEmpty() && entries.element().run <= shownRun) {
      rows -= entries.remove().rows;
    }
    long now = nanos.getAsLong();
    if (rows > MOST_ROWS && now - entries.element().takenNanos > oldestNanos) {
      return null;
    }
    var entry = new Entry(now, count);
    entries.add(entry);
    rows += count;
    return entry;
  }
}
