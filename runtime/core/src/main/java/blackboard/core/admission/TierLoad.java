package blackboard.core.admission;

/**
 * Foretells how long a later tier's leader will work on what earlier tiers have sent it, so that
 * the leaders that take the writes can size their runs by it.
 *
 * <p>It goes by the quicker of two runs. Where rules fold their work or code is still cold, one run
 * makes the next look far longer than it will be.
 */
final class TierLoad {
  /** A shorter run is mostly fixed costs. */
  private static final long TELLING_MILLIS = 50;

  private long runningBytes;
  private long waitingBytes;
  private double lastMillisPerByte;
  private double millisPerByte;

  void add(int bytes, boolean isForLaterRun) {
    if (isForLaterRun) {
      waitingBytes += bytes;
    } else {
      runningBytes += bytes;
    }
  }

  /** The run that has ended took so long. */
  void runAdmitted(long workedMillis) {
    if (runningBytes > 0) {
      double pace = (double) workedMillis / runningBytes;
      if (workedMillis >= TELLING_MILLIS) {
        millisPerByte = Math.min(pace, lastMillisPerByte);
        lastMillisPerByte = pace;
      } else {
        millisPerByte = Math.min(pace, millisPerByte);
      }
    }
    runningBytes = waitingBytes;
    waitingBytes = 0;
  }

  /** For the newest run of which something has come, or 0 until two runs have shown a pace. */
  long newestRunMillis() {
    return (long) (millisPerByte * (waitingBytes > 0 ? waitingBytes : runningBytes));
  }
}
