package blackboard.core.verbs;

import blackboard.core.engine.Engine;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.limits.PartitionLimits;
import blackboard.core.room.LeadersRoom;
import blackboard.core.store.Store;

/**
 * Bounds the writes that wait for a run. They wait packed, and a run must let them all in, so what
 * counts is also what they will then take: for small triggers, many times as much.
 */
final class Inbox {
  private static final long UNKNOWN = -1;

  private final Store store;
  private final PartitionLimits limits;
  private final LeadersRoom room;

  /** What the writes for the next run will take beyond their bytes. */
  private long growthBytes = UNKNOWN;

  Inbox(Store store, PartitionLimits limits, LeadersRoom room) {
    this.store = store;
    this.limits = limits;
    this.room = room;
  }

  boolean isFull() {
    return store.sizeBytes(Trees.INBOX) > limits.inboxBytes();
  }

  boolean isFilling() {
    return store.sizeBytes(Trees.INBOX) > limits.inboxBytes() / 4;
  }

  boolean hasRoomForWrites(Engine engine) {
    if (growthBytes == UNKNOWN || store.isEmpty(Trees.INBOX)) {
      growthBytes = 0;
      store.scanAt(
          Trees.INBOX,
          0,
          0,
          0,
          row -> {
            growthBytes += growthOf(Edit.CODEC.decode(row.bytes()), engine);
            return true;
          });
    }
    return !isFull()
        && (growthBytes <= limits.inboxBytes() / 4 || growthBytes <= room.shareOfFreeBytes());
  }

  void add(long number, Edit edit, Engine engine) {
    store.put(Trees.INBOX, 0, 0, number, Edit.CODEC.encode(edit));
    if (growthBytes != UNKNOWN) {
      growthBytes += growthOf(edit, engine);
    }
  }

  /** Those that waited are measured with the store from now on. */
  void runAdmitted() {
    growthBytes = 0;
  }

  private static long growthOf(Edit edit, Engine engine) {
    return edit instanceof Edit.Add add
        ? add.parcels().stream().mapToLong(parcel -> engine.weights().of(parcel.type(), 0)).sum()
        : 0;
  }
}
