package blackboard.core.engine.execution;

import blackboard.core.engine.tuples.GrowthAllowance;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.store.Store;
import blackboard.program.RuleDef;

/**
 * What tasks store beside their tuples, such as a trace or a failed merge's error. {@link
 * TaskGrowth} cannot foresee it, so near the quota it is measured. A rule that has grown a full
 * space by more than a little in this way is expected to do so again, and its tasks wait.
 */
final class Byproducts {
  private static final int LITTLE_BYTES = 64 << 10;
  private static final int NO_RULE = -1;

  private final Store store;
  private final GrowthAllowance room;

  /** By how much each rule has grown the space unforeseen, since that last had room. */
  private final long[] debtBytes;

  private final long[] lastBytes;

  // Of the task that is about to commit.
  private int rule = NO_RULE;
  private long beforeBytes;
  private long freedBytes;

  Byproducts(Store store, GrowthAllowance room, int ruleCount) {
    this.store = store;
    this.room = room;
    debtBytes = new long[ruleCount];
    lastBytes = new long[ruleCount];
  }

  /** What to expect of a task in all. {@link #measure} or {@link #cancel} follows. */
  TaskGrowth include(RuleDef of, TaskGrowth tuples) {
    rule = of.index();
    beforeBytes = storedBytes();
    freedBytes = Math.max(0, -tuples.bytes());
    return debtBytes[rule] > LITTLE_BYTES ? tuples.plus(lastBytes[rule]) : tuples;
  }

  void cancel() {
    rule = NO_RULE;
  }

  /** Charges for what the task that has just committed left, if it was near the quota. */
  void measure() {
    if (rule == NO_RULE) {
      return;
    }
    long bytes = Math.max(0, storedBytes() - beforeBytes);
    lastBytes[rule] = bytes;
    if (bytes > 0 || debtBytes[rule] > 0) {
      room.charge(Math.max(0, bytes - freedBytes));
      debtBytes[rule] =
          room.freeBytes() > 0 ? 0 : Math.max(0, debtBytes[rule] + bytes - freedBytes);
    }
    rule = NO_RULE;
  }

  /** All but what is foreseen, or has a bound of its own. */
  private long storedBytes() {
    long bytes =
        store.sizeBytes()
            - store.sizeBytes(Trees.OUTBOX)
            - store.sizeBytes(Trees.EVENTS)
            - store.sizeBytes(Trees.META);
    for (int type = Trees.typeOf(store.treeCount()); type >= 0; type--) {
      bytes -= store.sizeBytes(Trees.tuples(type)) + store.sizeBytes(Trees.arrived(type));
    }
    return bytes;
  }
}
