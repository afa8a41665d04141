package blackboard.core.snapshot;

import blackboard.core.room.OldStateBudget;
import blackboard.core.store.HeldState;
import blackboard.core.store.Store;
import blackboard.core.verbs.Refusal;
import blackboard.wire.space.Reply;

/**
 * Charges a version for the pages and rows that its late tuples make, while they are being made. A
 * merge copies its whole tuple, so a small chunk can double a partition. Old states give way as
 * usual, and the work ends if this version is one of them.
 */
final class LateGrowth implements AutoCloseable {
  /** Most versions grow by less, and are charged only once. */
  private static final int STEP_BYTES = 64 << 10;

  private final long version;
  private final HeldState held;
  private final Store whole;
  private final OldStateBudget budget;
  private long chargedBytes;
  private long nextStepBytes;

  /** {@code whole} is a new fork of the held state. */
  LateGrowth(long version, HeldState held, Store whole, OldStateBudget budget) {
    this.version = version;
    this.held = held;
    this.whole = whole;
    this.budget = budget;
    nextStepBytes = changedBytes() + STEP_BYTES;
  }

  /** For after each change. */
  void makeRoom() {
    if (changedBytes() < nextStepBytes) {
      return;
    }
    nextStepBytes = changedBytes() + STEP_BYTES;
    charge(addedBytes());
    budget.enforce();
    if (held.isClosed()) {
      throw new Refusal(
          Reply.Why.DROPPED,
          "this node has no room to complete version %d; read a newer one, or raise -Xmx"
              .formatted(version));
    }
  }

  /** Leaves the charge with the version, in place of that for its chunks. */
  void keep(long chunkBytes) {
    charge(addedBytes() - chunkBytes);
    chargedBytes = 0;
  }

  /** Gives back what was not kept. */
  @Override
  public void close() {
    charge(0);
  }

  private long changedBytes() {
    return whole.putBytes() + whole.droppedBytes();
  }

  private long addedBytes() {
    return Math.max(0, whole.droppedBytes() + whole.heapBytes() - held.store().heapBytes());
  }

  private void charge(long bytes) {
    held.addOwnBytes(bytes - chargedBytes);
    chargedBytes = bytes;
  }
}
