package blackboard.core.admission;

/**
 * The few triggers that pass where there is no room. A backlog may be none of the writers' doing,
 * as when many timers fall due together, and rules may keep one up for good.
 */
final class Trickle {
  private static final long TASKS_PER_TRIGGER = 1000;
  private static final long MOST_TRIGGERS = 256;

  /** A large write holds back the next for no longer. */
  static final int MOST_DEBT_MILLIS = 5000;

  private final Throughput tasks;
  private long fired;

  /** The tasks that have fired, less those that triggers have been let in for. */
  private long creditTasks;

  Trickle(Throughput tasks) {
    this.tasks = tasks;
  }

  void note(long firedInAll) {
    long earned = Math.max(0, firedInAll - fired);
    creditTasks = Math.min(creditTasks + earned, MOST_TRIGGERS * TASKS_PER_TRIGGER);
    fired = firedInAll;
  }

  long triggers() {
    return creditTasks > 0 ? Math.ceilDiv(creditTasks, TASKS_PER_TRIGGER) : 0;
  }

  void spend(int triggers) {
    creditTasks =
        Math.max(creditTasks - triggers * TASKS_PER_TRIGGER, -tasks.doneIn(MOST_DEBT_MILLIS));
  }

  long millisUntilNext() {
    return tasks.millisFor(1 - creditTasks);
  }
}
