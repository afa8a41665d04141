package meridian.service;

/**
 * How long another service may take to answer: the worst of its recent delays, or the age of a
 * question that is still open. A delay fades, so a service that was slow is tried again after some
 * seconds. One thread notes things, and any may read.
 */
final class Slowness {
  private static final double FADING_NANOS = 1e9;

  /** Each open question adds this, which spreads a burst over services that are equally quick. */
  private static final long QUESTION_NANOS = 500_000;

  private record Delay(long nanos, long atNanos) {
    long faded(long nowNanos) {
      return (long) (nanos * Math.exp(Math.min(0, atNanos - nowNanos) / FADING_NANOS));
    }
  }

  private record Open(int count, long oldestNanos) {}

  private volatile Delay worst = new Delay(0, 0);
  private volatile Open open = new Open(0, 0);

  void noteAnswer(long askedNanos, long nowNanos) {
    if (nowNanos - askedNanos > worst.faded(nowNanos)) {
      worst = new Delay(nowNanos - askedNanos, nowNanos);
    }
  }

  void noteOpen(int count, long oldestNanos) {
    open = new Open(count, oldestNanos);
  }

  long nanosAt(long nowNanos) {
    Open waiting = open;
    long age = waiting.count == 0 ? 0 : nowNanos - waiting.oldestNanos;
    return Math.max(worst.faded(nowNanos), age) + waiting.count * QUESTION_NANOS;
  }
}
