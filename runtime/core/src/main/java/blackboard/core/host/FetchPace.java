package blackboard.core.host;

import blackboard.core.mesh.Loop;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/**
 * Gives the fetches that can wait what peers and pushes leave of this node's link and readers. Each
 * mirror has a window, but the first windows of many together would fill the link for seconds. So
 * the answers go at a rate that rises while the peers' round trips are prompt, and halves when they
 * are late. journal/bugs/region-swamps-its-nodes.md has the reasons. Any thread may call it.
 */
final class FetchPace {
  private static final int MOST_AT_ONCE = 2;
  private static final long REVIEW_MILLIS = 100;

  /** Round trips tell of a full link late. At this growth its queue is still short by then. */
  private static final double GROWTH = 1.125;

  private static final double BURST_SECONDS = 0.05;

  /** At the least rate a burst is longer, so that one reader's few large rows need not wait. */
  private static final double LEAST_BURST_SECONDS = 0.25;

  private static final int OVERHEAD_BYTES = 256;

  private record Fetch(long bytes, IntSupplier answer) {}

  private final Loop loop;
  private final Executor readers;
  private final BooleanSupplier werePeersLate;
  private final long mostWaitingBytes;

  /** In bytes a second. Peers are also late for other reasons, which must not stop all fetches. */
  private final double leastRate;

  private final ArrayDeque<Fetch> waiting = new ArrayDeque<>();
  private long waitingBytes;
  private int running;
  private double rate;
  private double creditBytes;
  private long creditedNanos;
  private boolean wasShort;
  private boolean isReviewing;
  private boolean willWake;

  /** {@code werePeersLate} tells of the time since it was last asked, on the loop. */
  FetchPace(Loop loop, Executor readers, long queueBytes, BooleanSupplier werePeersLate) {
    this.loop = loop;
    this.readers = readers;
    this.werePeersLate = werePeersLate;
    mostWaitingBytes = queueBytes;
    leastRate = queueBytes / 4.0;
    rate = leastRate;
    creditBytes = burstBytes();
    creditedNanos = loop.nanos();
  }

  /** Runs a job that gives the size of its answer: on this reader's thread, or later on another. */
  void inTurn(int callBytes, IntSupplier answer) {
    synchronized (this) {
      // Past this bound it is like any other read, and holds up its client's connection.
      boolean mustWait = (!waiting.isEmpty() || !mayStart()) && waitingBytes < mostWaitingBytes;
      if (mustWait) {
        waiting.add(new Fetch(callBytes + (long) OVERHEAD_BYTES, answer));
        waitingBytes += waiting.getLast().bytes;
        startDue();
        return;
      }
      running++;
    }
    run(answer);
  }

  private void run(IntSupplier answer) {
    int bytes = 0;
    try {
      bytes = answer.getAsInt();
    } finally {
      synchronized (this) {
        running--;
        creditBytes -= bytes;
        startDue();
      }
    }
  }

  private double burstBytes() {
    return Math.max(rate * BURST_SECONDS, leastRate * LEAST_BURST_SECONDS);
  }

  private boolean mayStart() {
    long now = loop.nanos();
    creditBytes = Math.min(burstBytes(), creditBytes + rate * (now - creditedNanos) / 1e9);
    creditedNanos = now;
    return running < MOST_AT_ONCE && creditBytes > 0;
  }

  private void startDue() {
    while (!waiting.isEmpty() && mayStart()) {
      Fetch next = waiting.remove();
      waitingBytes -= next.bytes;
      running++;
      readers.execute(loop.stopOnFailure(() -> run(next.answer)));
    }
    if (waiting.isEmpty() || creditBytes > 0) return;
    wasShort = true;
    if (!willWake) {
      willWake = true;
      long millis = Math.min(REVIEW_MILLIS, 1 + (long) (-creditBytes * 1000 / rate));
      loop.execute(() -> loop.schedule(millis, this::wake));
    }
    if (!isReviewing) {
      isReviewing = true;
      loop.execute(() -> {
        var _ = werePeersLate.getAsBoolean();
        loop.schedule(REVIEW_MILLIS, this::review);
      });
    }
  }

  private synchronized void wake() {
    willWake = false;
    startDue();
  }

  /** A rate that is not used falls back, since the next burst may find the link fuller. */
  private synchronized void review() {
    double factor = werePeersLate.getAsBoolean() ? 0.5 : wasShort ? GROWTH : 1 / GROWTH;
    rate = Math.max(leastRate, rate * factor);
    isReviewing = wasShort || rate > leastRate;
    wasShort = false;
    if (isReviewing) loop.schedule(REVIEW_MILLIS, this::review);
  }
}
