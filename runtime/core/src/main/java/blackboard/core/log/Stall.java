package blackboard.core.log;

/**
 * Measures how long some work has waited for the disk with none of it finished. It counts its
 * owner's ticks, so that a process that was paused does not blame its disk when it wakes.
 */
final class Stall {
  private long finishedAtLastTick;
  private boolean waitedAtLastTick;
  private long millis;

  /** Counts a tick, given whether work is waiting and how much has ever been finished. */
  void tick(int tickMillis, boolean waiting, long finished) {
    boolean stalled = waiting && waitedAtLastTick && finished == finishedAtLastTick;
    millis = stalled ? millis + tickMillis : 0;
    waitedAtLastTick = waiting;
    finishedAtLastTick = finished;
  }

  long millis() {
    return millis;
  }
}
