package meridian.bench;

import java.util.concurrent.locks.LockSupport;

/** Seconds from the end of the warm-up. */
record Clock(long zeroNanos) {
  static Clock startingAt(double second) {
    return new Clock(System.nanoTime() - (long) (second * 1e9));
  }

  void sleepUntil(double second) {
    while (now() < second) {
      LockSupport.parkNanos((long) ((second - now()) * 1e9));
    }
  }

  long microsSince(double second) {
    return (long) ((now() - second) * 1e6);
  }

  double now() {
    return (double) (System.nanoTime() - zeroNanos) / 1e9;
  }
}
