package blackboard.core.verbs;

/**
 * Decides when large writes wait for a backlog of tasks to drain. A trigger that must wait in the
 * store costs five times one that runs at once, so writes that are let in behind a backlog keep it
 * up for as long as they come.
 */
final class HoldingBack {
  /** A batch always serves so much. */
  static final int FREE_BYTES = 16 << 10;

  private static final long LEAST_MILLIS = 50;

  /** They wait up to this long if, at its pace so far, the backlog is gone by then. */
  private static final long MOST_MILLIS = 500;

  private long servedMuchMillis;
  private long largestBacklog;

  boolean holds(long backlog, long millis) {
    largestBacklog = Math.max(largestBacklog, backlog);
    long waitedMillis = millis - servedMuchMillis;
    return waitedMillis < LEAST_MILLIS
        || largestBacklog * waitedMillis < (largestBacklog - backlog) * MOST_MILLIS;
  }

  void servedMuch(long millis) {
    servedMuchMillis = millis;
    largestBacklog = 0;
  }
}
