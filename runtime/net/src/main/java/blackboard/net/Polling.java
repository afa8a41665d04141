package blackboard.net;

/**
 * Decides when a loop polls for a moment before it sleeps. Waking a core costs far more than a
 * small message, so polling shortens a chain of commits that each wait for the last. It would only
 * waste a core while the loop is idle, and take one from the tasks while messages are large.
 */
final class Polling {
  /** A little more than a commit takes on a fast disk. */
  static final long MOST_NANOS = 700_000;

  private static final int SMALL_BYTES = 1024;
  private static final int ENOUGH_CREDIT = 32;
  private static final int LONG_WAIT_COST = 4;

  private boolean allowed;
  private int credit;

  void allow() {
    allowed = true;
  }

  boolean pays() {
    return allowed && credit > ENOUGH_CREDIT;
  }

  /** Notes a wait that ended in sleep, with the polling before it. */
  void slept(long nanos) {
    credit = Math.clamp(credit + (nanos < MOST_NANOS ? 1 : -LONG_WAIT_COST), 0, 2 * ENOUGH_CREDIT);
  }

  void read(int bytes) {
    if (bytes > SMALL_BYTES) {
      credit = 0;
    }
  }
}
