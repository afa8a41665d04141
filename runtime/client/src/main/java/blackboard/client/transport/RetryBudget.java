package blackboard.client.transport;

import java.util.HashMap;
import java.util.Map;

/**
 * Spreads out one client's retries of calls that a partition has refused for overload. However many
 * calls are open, the partition gets a few dozen retries a second. On the loop thread.
 */
final class RetryBudget {
  private static final long GAP_MILLIS = 20;

  /** No call is put off for longer, or it would sleep through the end of the overload. */
  private static final long MOST_MILLIS = 2000;

  private final Map<Integer, Long> lastRetryMillis = new HashMap<>();

  /** How long a call must wait that its partition has told to come back in so long. */
  long delayMillis(int partition, long advisedMillis, long nowMillis) {
    long freeMillis = lastRetryMillis.getOrDefault(partition, nowMillis) + GAP_MILLIS;
    long millis = Math.min(Math.max(advisedMillis, freeMillis - nowMillis), MOST_MILLIS);
    lastRetryMillis.put(partition, nowMillis + millis);
    return millis;
  }

  /** The partition has saved a write, so retries are welcome again. */
  void restore(int partition) {
    lastRetryMillis.remove(partition);
  }
}
