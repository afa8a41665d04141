package blackboard.core.engine.tuples;

import blackboard.core.store.Store;
import blackboard.core.store.Waste;
import blackboard.program.Schema;
import blackboard.program.TupleCosts;
import java.util.stream.IntStream;

/**
 * What a program's tuples cost in memory beside their bytes. Only a leader has tasks, but any
 * replica may have to lead, so all of them count the tasks.
 */
public final class TupleOverheads {
  /** For a tuple whose type is not worth looking up: a row with one task. */
  public static final int USUAL_BYTES = Store.ROW_OVERHEAD_BYTES + TupleCosts.TASK_BYTES;

  private final TupleCosts costs;

  /** The most that any tuple costs. */
  public final int heaviestBytes;

  public TupleOverheads(Schema schema) {
    costs = new TupleCosts(schema);
    heaviestBytes =
        Store.ROW_OVERHEAD_BYTES
            + IntStream.range(0, costs.typeCount()).map(costs::of).max().orElse(0);
  }

  /** A tuple of any type, with one task. */
  public static long usual(int length) {
    return (long) length + Waste.of(length) + USUAL_BYTES;
  }

  /**
   * The tasks that a store's tuples trigger. A parked tuple has none, so the room of one pays for
   * its failure, and a full space can still park.
   */
  public long ofTasks(Store store) {
    long bytes = 0;
    for (int type = 0; type < costs.typeCount(); type++) {
      if (costs.ofTasks(type) > 0) {
        int parked = Trees.parked(type);
        bytes += costs.ofTasks(type) * store.rowCount(Trees.tuples(type));
        bytes -= Math.min(store.sizeBytes(parked), TupleCosts.TASK_BYTES * store.rowCount(parked));
      }
    }
    return bytes;
  }

  /** One tuple's entries in its type's indexes. */
  public int ofIndexes(int type) {
    return costs.ofIndexes(type);
  }

  /** One stored tuple with its tasks. */
  public long of(int type, int length) {
    return (long) length + Waste.of(length) + Store.ROW_OVERHEAD_BYTES + costs.of(type);
  }
}
