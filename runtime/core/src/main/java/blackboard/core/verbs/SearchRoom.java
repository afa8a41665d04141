package blackboard.core.verbs;

import blackboard.core.room.LeadersRoom;
import blackboard.wire.space.Reply;

/** Bounds what all of a node's leaders keep for reads that wait, and for unfinished explains. */
record SearchRoom(Peeks peeks, LongSearches searches, LeadersRoom room, long queueBytes) {
  /** So that one space's crowd does not slow the few waiters of another. */
  private static final int OWN_BYTES = 4 << 10;

  /** Throws a {@link Refusal} unless one more may be kept. Its client soon looks again. */
  void admit(Call call) {
    long bytes = heldBytes();
    if ((room.settleSearches(bytes) < 0 && bytes + call.sizeBytes + call.explainedBytes > OWN_BYTES)
        || peeks.sizeBytes() > queueBytes) {
      throw new Refusal(Reply.Why.BUSY, "too many searches wait at its node; try again");
    }
  }

  void settle() {
    var _ = room.settleSearches(heldBytes());
  }

  private long heldBytes() {
    return peeks.heapBytes() + searches.explainedBytes();
  }
}
