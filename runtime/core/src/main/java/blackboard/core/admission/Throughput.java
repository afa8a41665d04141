package blackboard.core.admission;

/** How fast a count has lately grown. It follows a rise at once, and a fall in about a second. */
final class Throughput {
  private static final long SAMPLE_MILLIS = 100;
  private static final double MEMORY_MILLIS = 400;

  private long sampledMillis;
  private long sampledCount;
  private double perMilli;

  Throughput(long nowMillis) {
    sampledMillis = nowMillis;
  }

  void note(long count, long nowMillis) {
    long millis = nowMillis - sampledMillis;
    if (millis >= SAMPLE_MILLIS) {
      double sample = (double) Math.max(0, count - sampledCount) / millis;
      double kept = MEMORY_MILLIS / (MEMORY_MILLIS + millis);
      perMilli = Math.max(sample, kept * perMilli + (1 - kept) * sample);
      sampledMillis = nowMillis;
      sampledCount = count;
    }
  }

  long doneIn(long millis) {
    return (long) (perMilli * millis);
  }

  /** At most {@link Integer#MAX_VALUE}, so that sums do not overflow. */
  long millisFor(long count) {
    return count <= 0 ? 0 : (int) (count / perMilli);
  }
}
