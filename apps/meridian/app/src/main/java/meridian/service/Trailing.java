package meridian.service;

import java.time.Duration;

/**
 * How long a service takes to come to the runs that another has. One thread notes; any may read.
 */
final class Trailing {
  private long awaitedRun = Long.MIN_VALUE;
  private long awaitedNanos;

  /** It has every run that the other had at this time. */
  private long levelNanos;

  private volatile long lagNanos;

  void note(long own, long others, long nowNanos) {
    if (own >= others || awaitedRun == Long.MIN_VALUE) {
      levelNanos = nowNanos;
    } else if (own >= awaitedRun) {
      levelNanos = awaitedNanos;
    }
    if (own >= Math.min(others, awaitedRun)) {
      awaitedRun = others;
      awaitedNanos = nowNanos;
    }
    lagNanos = nowNanos - levelNanos;
  }

  Duration lag() {
    return Duration.ofNanos(lagNanos);
  }
}
