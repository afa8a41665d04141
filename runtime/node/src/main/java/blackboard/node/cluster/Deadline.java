package blackboard.node.cluster;

import blackboard.node.command.CommandException;

/** The end of a wait that polls. */
record Deadline(long atNanos) {
  static Deadline inSeconds(long seconds) {
    return new Deadline(System.nanoTime() + seconds * 1_000_000_000);
  }

  boolean hasPassed() {
    return System.nanoTime() - atNanos >= 0;
  }

  /** Sleeps between two polls, and says whether there is time for another. */
  boolean pause(long millis) {
    sleep(millis);
    return !hasPassed();
  }

  static void sleep(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new CommandException("interrupted", interrupted);
    }
  }
}
