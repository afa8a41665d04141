package blackboard.client.transport;

import java.util.ArrayDeque;
import java.util.Comparator;

/**
 * How much later than at its best one node has lately answered pings. Distance counts for nothing,
 * and so does one long stall, which says little of the next call.
 */
final class Lateness {
  private static final int MOST_PINGS = 16;

  /** A ping is remembered for this long, and for so many times as long as it took. */
  private static final long MEMORY_NANOS = 3_000_000_000L;

  private static final int MEMORY_FACTOR = 3;

  private record Ping(long lateNanos, long forgottenAtNanos) {}

  private final ArrayDeque<Ping> pings = new ArrayDeque<>();
  private long bestNanos = Long.MAX_VALUE;
  private long heardAtNanos;

  void notePing(long tookNanos, long nowNanos) {
    noteCall(tookNanos, nowNanos);
    if (pings.size() == MOST_PINGS) pings.removeFirst();
    pings.add(new Ping(tookNanos - bestNanos, nowNanos + MEMORY_NANOS + MEMORY_FACTOR * tookNanos));
  }

  /** A call may have had to wait for anything, so it can show only how quick the node can be. */
  void noteCall(long tookNanos, long nowNanos) {
    bestNanos = Math.min(bestNanos, tookNanos);
    heardAtNanos = nowNanos;
  }

  boolean isKnown(long nowNanos) {
    pings.removeIf(ping -> nowNanos - ping.forgottenAtNanos > 0);
    return !pings.isEmpty()
        || (bestNanos != Long.MAX_VALUE && nowNanos - heardAtNanos < MEMORY_NANOS);
  }

  /** That of the second slowest ping. */
  long millis() {
    return pings.stream()
            .map(Ping::lateNanos)
            .sorted(Comparator.reverseOrder())
            .skip(1)
            .findFirst()
            .orElse(0L)
        / 1_000_000;
  }
}
