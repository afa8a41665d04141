package blackboard.core.raft;

import java.util.function.BiConsumer;

/**
 * When a leader tells its followers of commits. A notice waits for entries to travel with: for a
 * moment as a rule, and for longer than a busy group's pause between entries if it would be only of
 * quiet ones.
 */
final class Notices {
  private static final int PROMPT_MILLIS = 1;
  private static final int QUIET_MILLIS = 50;

  private final BiConsumer<Integer, Runnable> schedule;
  private final Runnable flushSoon;

  // The latest unbroken stretch of quiet entries lies after the one, and ends with the other.
  private long beforeQuietIndex;
  private long lastQuietIndex;

  private boolean promptScheduled;
  private boolean quietScheduled;
  private boolean due;

  Notices(BiConsumer<Integer, Runnable> schedule, Runnable flushSoon) {
    this.schedule = schedule;
    this.flushSoon = flushSoon;
  }

  void quiet(long index) {
    if (index != lastQuietIndex + 1) {
      beforeQuietIndex = index - 1;
    }
    lastQuietIndex = index;
  }

  boolean areDue() {
    return due;
  }

  void flushed() {
    due = false;
  }

  /** A follower has been told of less than is committed. */
  void owe(long toldIndex, long commitIndex) {
    if (toldIndex < beforeQuietIndex || commitIndex > lastQuietIndex) {
      if (!promptScheduled) {
        promptScheduled = true;
        fallDue(PROMPT_MILLIS, () -> promptScheduled = false);
      }
    } else if (!quietScheduled) {
      quietScheduled = true;
      fallDue(QUIET_MILLIS, () -> quietScheduled = false);
    }
  }

  private void fallDue(int millis, Runnable then) {
    schedule.accept(
        millis,
        () -> {
          then.run();
          due = true;
          flushSoon.run();
        });
  }
}
