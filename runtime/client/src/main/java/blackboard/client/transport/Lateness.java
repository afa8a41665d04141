package blackboard.client.transport;

/**
 * How much later than at its best one node answers. Distance counts for nothing, and so does one
 * long stall, which says little of the next call.
 */
final class Lateness {
  private static final long MEMORY_NANOS = 15_000_000_000L;

  private long bestNanos = Long.MAX_VALUE;
  private long lastPingNanos;
  private long usualNanos;
  private long heardAtNanos;

  void notePing(long tookNanos, long nowNanos) {
    long beforeNanos = lastPingNanos;
    lastPingNanos = tookNanos;
    usualNanos = beforeNanos;
    noteCall(tookNanos, nowNanos);
  }

  /** A call may have had to wait for anything, so it can show only that the node is quick. */
  void noteCall(long tookNanos, long nowNanos) {
    bestNanos = Math.min(bestNanos, tookNanos);
    usualNanos = Math.min(usualNanos, tookNanos);
    lastPingNanos = Math.min(lastPingNanos, tookNanos);
    heardAtNanos = nowNanos;
  }

  boolean isKnown(long nowNanos) {
    return bestNanos != Long.MAX_VALUE && nowNanos - heardAtNanos < MEMORY_NANOS;
  }

  long millis() {
    return Math.max(0, usualNanos - bestNanos) / 1_000_000;
  }
}
