package blackboard.core.engine.scheduling;

import blackboard.core.engine.tuples.GrowthAllowance;
import blackboard.core.engine.tuples.TupleOverheads;
import blackboard.program.TupleCosts;

/**
 * What an engine's tasks hold. {@link TupleOverheads} reserves a constant for each stored trigger,
 * but a task that waits on many keys, in a lane or for a round holds more. This counts it all, and
 * says when the node has no room for more.
 */
public final class TaskMemory {
  /** So much may always wait, so that one space's tasks cannot bring another's to a halt. */
  private static final int LITTLE_BYTES = 256 << 10;

  /** More than is reserved, since a node mostly leads only some of its replicas. */
  private static final int TASK_BYTES = 108;

  /** What a task costs in a lane of its own. */
  private static final int LANE_BYTES = 280;

  private static final int KEY_BYTES = 120;

  /** Another partition stores a row for a key that is waited on, on each of its replicas. */
  private static final int WAKE_BYTES = 180;

  private static final int OFFER_BYTES = 64;

  /** An entry of a linked map. */
  private static final int LINK_BYTES = 48;

  /** How a task waits. */
  enum Kind {
    BLOCKED,
    BLOCKED_ON_SEVERAL_KEYS,
    HELD,
    FOR_ROUND
  }

  private final GrowthAllowance room;
  private final int partition;

  /** Of the tasks that are held back, and of those that are blocked on one key. */
  private final long[] heldBytes;

  private final long[] blockedBytes;

  /**
   * Of the tasks that are blocked on several keys. {@link UnindexedWaiters} can free most of it.
   */
  private long keyBytes;

  /** Of the tasks that are in a round, or behind one. */
  private long roundBytes;

  /** Of the crowds' {@link Offers}. */
  private long offerBytes;

  private long waitingBytes;

  // As the node's account last heard of them.
  private long settledBytes;
  private long settledCount;

  public TaskMemory(GrowthAllowance room, int partition, int ruleCount) {
    this.partition = partition;
    this.room = room;
    heldBytes = new long[ruleCount];
    blockedBytes = new long[ruleCount];
  }

  void blocked(Task task) {
    if (task.keys.size() > 1) {
      int bytes = TupleCosts.BLOCKED_BYTES + LINK_BYTES + ofFurtherKeys(task);
      add(task, bytes, Kind.BLOCKED_ON_SEVERAL_KEYS);
    } else {
      add(task, TupleCosts.BLOCKED_BYTES, Kind.BLOCKED);
    }
  }

  /** For a task that keeps its place at its key: for a round, or else until it is let go. */
  public void keepsPlace(Task task, boolean forRound) {
    int bytes = LANE_BYTES + (task.keys.isEmpty() ? 0 : KEY_BYTES) + ofFurtherKeys(task);
    add(task, bytes, forRound ? Kind.FOR_ROUND : Kind.HELD);
  }

  private int ofFurtherKeys(Task task) {
    int bytes = 0;
    for (int i = 1; i < task.keys.size(); i++) {
      bytes += KEY_BYTES + (task.keys.get(i).partition() == partition ? 0 : WAKE_BYTES);
    }
    return bytes;
  }

  private void add(Task task, int bytes, Kind kind) {
    release(task);
    Task.Wait wait = task.waiting();
    wait.bytes = bytes;
    wait.kind = kind;
    count(task, wait, bytes);
  }

  /** For a task that no longer waits, if it did. */
  public void release(Task task) {
    Task.Wait wait = task.wait;
    if (wait != null) {
      count(task, wait, -wait.bytes);
      wait.bytes = 0;
    }
  }

  private void count(Task task, Task.Wait wait, int bytes) {
    waitingBytes += bytes;
    switch (wait.kind) {
      case BLOCKED -> blockedBytes[task.rule.index()] += bytes;
      case BLOCKED_ON_SEVERAL_KEYS -> keyBytes += bytes;
      case HELD -> heldBytes[task.rule.index()] += bytes;
      case FOR_ROUND -> roundBytes += bytes;
    }
  }

  void addDozingKeys(int count) {
    waitingBytes += (long) count * LINK_BYTES;
  }

  void addOffers(long count) {
    offerBytes += count * OFFER_BYTES;
    waitingBytes += count * OFFER_BYTES;
  }

  /** Gives all that so many tasks hold, for the account. */
  public long settle(long taskCount) {
    settledBytes = waitingBytes;
    settledCount = taskCount;
    return taskCount * TASK_BYTES + waitingBytes;
  }

  /**
   * Whether there is no room for more held or blocked tasks of a rule. One that is blocked on one
   * key has its room reserved, unless the stored tuples are more than the node would have let in.
   */
  boolean isFullFor(int rule) {
    return (heldBytes[rule] > LITTLE_BYTES && isFull())
        || (blockedBytes[rule] > LITTLE_BYTES
            && room.freeBytesForTasks() != Long.MAX_VALUE
            && isFull());
  }

  public boolean isFullForKeys() {
    return keyBytes > LITTLE_BYTES && isFull();
  }

  /** Blocked tasks give up a quarter of their room, or rounds would be tiny. */
  public boolean isFullForRounds() {
    return roundBytes > Math.max(LITTLE_BYTES, keyBytes / 3) && isFull();
  }

  boolean isFullForOffers() {
    return offerBytes > LITTLE_BYTES && isFull();
  }

  long bytesOf(int rule) {
    return heldBytes[rule] + blockedBytes[rule];
  }

  /** Whether an engine that has so many tasks may make more from the stored triggers. */
  public boolean mayBuild(long taskCount) {
    return taskCount * TASK_BYTES <= LITTLE_BYTES
        || (taskCount - settledCount) * TASK_BYTES < room.freeBytesForTasks();
  }

  private boolean isFull() {
    return waitingBytes - settledBytes >= room.freeBytesForWaits();
  }
}
