package blackboard.core.channel;

/**
 * Counts the times that a partition which is short of room has got smaller. Each earns its senders
 * another {@link Trials trial}. Only a new low counts, so trials cannot keep a partition growing.
 */
final class Relief {
  /** By then all has arrived that was sent before the shortage was known. */
  private static final long SETTLING_MILLIS = 1000;

  private long count;
  private boolean wasShort;
  private long settledMillis;
  private long leastBytes;

  void note(boolean isShort, long sizeBytes, long nowMillis) {
    if (isShort && !wasShort) {
      settledMillis = nowMillis + SETTLING_MILLIS;
      leastBytes = Long.MAX_VALUE;
    } else if (isShort ? nowMillis >= settledMillis && sizeBytes < leastBytes : wasShort) {
      leastBytes = sizeBytes;
      count++;
    }
    wasShort = isShort;
  }

  long count() {
    return count;
  }
}
