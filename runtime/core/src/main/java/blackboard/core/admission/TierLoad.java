package blackboard.core.admission;

/**
 * Foretells how long a later tier's leader, or those after it, will work on what earlier tiers have
 * sent it. The leaders that take the writes size their runs by that.
 *
 * <p>It goes by the quicker of two runs. Where rules fold their work or code is still cold, one run
 * makes the next look far longer than it will be.
 */
final class TierLoad {
  /** A shorter run is mostly fixed costs. */
  private static final long TELLING_MILLIS = 50;

  private long runningBytes;
  private long waitingBytes;
  private Run last = Run.NONE;
  private Run beforeLast = Run.NONE;

  /** A run that would not get much shorter than this by shrinking is told as one of the target. */
  private long leastMillis = RunSize.TARGET_MILLIS;

  void add(int bytes, boolean isForLaterRun) {
    if (isForLaterRun) {
      waitingBytes += bytes;
    } else {
      runningBytes += bytes;
    }
  }

  /** The run that has ended took so long, here or in a still later tier. */
  void runAdmitted(long millis) {
    var run = new Run(runningBytes, millis);
    if (runningBytes > 0 && (millis >= TELLING_MILLIS || millis < last.millisFor(runningBytes))) {
      if (millis < RunSize.TARGET_MILLIS / 2) {
        leastMillis = RunSize.TARGET_MILLIS;
      } else if (run.lostByShrinkingFrom(last)) {
        leastMillis = Math.max(leastMillis, millis);
      }
      beforeLast = last;
      last = run;
    }
    runningBytes = waitingBytes;
    waitingBytes = 0;
  }

  /** For the newest run of which something has come, or 0 until two runs have shown a pace. */
  long newestRunMillis() {
    long bytes = waitingBytes > 0 ? waitingBytes : runningBytes;
    long millis = Math.min(last.millisFor(bytes), beforeLast.millisFor(bytes));
    return millis * RunSize.TARGET_MILLIS / leastMillis;
  }
}
