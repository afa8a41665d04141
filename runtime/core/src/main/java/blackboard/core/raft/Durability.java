package blackboard.core.raft;

/** Tracks how much of a log is durable, while its end grows and is sometimes cut back. */
final class Durability {
  private final Log log;
  private final Runnable advanced;
  private long index;
  private long requestedIndex;

  /** Counts the times that entries were discarded; a sync from before says nothing of new ones. */
  private long cuts;

  Durability(Log log, Runnable advanced) {
    this.log = log;
    this.advanced = advanced;
  }

  long index() {
    return index;
  }

  void discardedAfter(long lastKept) {
    cuts++;
    index = Math.min(index, lastKept);
    requestedIndex = index;
  }

  void requestSync() {
    long lastIndex = log.lastIndex();
    if (lastIndex > requestedIndex) {
      requestedIndex = lastIndex;
      long expected = cuts;
      log.sync(() -> {
        if (cuts == expected) {
          index = lastIndex;
          advanced.run();
        }
      });
    }
  }
}
