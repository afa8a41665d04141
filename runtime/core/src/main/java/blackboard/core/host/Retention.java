package blackboard.core.host;

import blackboard.core.log.GroupLog;
import java.util.ArrayDeque;

/**
 * Decides when one replica's committed entries leave memory. Those that its machine or a follower
 * has yet to take stay while the node's budget lasts; after that they are read back from disk.
 */
final class Retention {
  /** What all of a node's replicas may keep, and do. */
  static final class Budget {
    private final long mostBytes;
    private long usedBytes;

    Budget(long mostBytes) {
      this.mostBytes = mostBytes;
    }

    long usedBytes() {
      return usedBytes;
    }
  }

  private record Stretch(long lastIndex, long bytes) {}

  private final Budget budget;
  private final GroupLog log;
  private final ArrayDeque<Stretch> kept = new ArrayDeque<>();
  private long countedIndex;

  Retention(Budget budget, GroupLog log) {
    this.budget = budget;
    this.log = log;
  }

  /** Entries up to {@code takenIndex} are wanted no more. */
  void update(long takenIndex, long commitIndex) {
    long bytes = 0;
    long from = Math.max(Math.max(countedIndex, takenIndex) + 1, log.firstIndex());
    for (long index = from; index <= commitIndex; index++) {
      bytes += log.size(index);
    }
    countedIndex = commitIndex;
    if (bytes > 0) {
      kept.add(new Stretch(commitIndex, bytes));
      budget.usedBytes += bytes;
    }
    long releasedIndex = takenIndex;
    while (!kept.isEmpty()
        && (kept.getFirst().lastIndex() <= takenIndex || budget.usedBytes > budget.mostBytes)) {
      Stretch oldest = kept.removeFirst();
      budget.usedBytes -= oldest.bytes();
      releasedIndex = Math.max(releasedIndex, oldest.lastIndex());
    }
    log.release(releasedIndex);
  }

  void close() {
    kept.forEach(stretch -> budget.usedBytes -= stretch.bytes());
    kept.clear();
  }
}
