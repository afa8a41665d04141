package blackboard.core.engine.execution;

import blackboard.core.engine.tuples.ParcelView;
import blackboard.core.engine.tuples.TupleOverheads;
import java.util.function.IntPredicate;

/**
 * What a task would do to its space's size.
 *
 * @param foundBytes the tuples and rows that it consumes or replaces
 * @param leftBytes those that it leaves in their place
 */
record TaskGrowth(long foundBytes, long leftBytes) {
  /** What a row that stays decoded is taken to hold. */
  private static final int DECODED_BYTES = 32;

  /** Of an attempt whose body has run. It looks up every row that changes. */
  static TaskGrowth of(Attempt attempt, TupleOverheads weights, int partitions) {
    TaskGrowth rest = at(_ -> true, attempt, weights, partitions);
    return new TaskGrowth(
        rest.foundBytes + weights.of(attempt.task.type(), attempt.triggerLength), rest.leftBytes);
  }

  /** The same for some of the partitions, and without its trigger. */
  static TaskGrowth at(
      IntPredicate counts, Attempt attempt, TupleOverheads weights, int partitions) {
    long[] found = {0};
    long[] left = {0};
    for (Attempt.Placed taken : attempt.taken) {
      if (counts.test(taken.partition())) {
        found[0] += weights.of(taken.parcel().type(), taken.parcel().bytes().length);
      }
    }
    for (int i = 0; i < attempt.outputs.emittedCount(); i++) {
      if (counts.test(attempt.outputs.partition(i))) {
        ParcelView emitted = attempt.outputs.emitted(i);
        left[0] += weights.of(emitted.type, emitted.length);
      }
    }
    for (int i = 0; i < attempt.tableCount(); i++) {
      TableAccess table = attempt.table(i);
      if (!counts.test(table.type.partitionOf(table.high, partitions))) {
        continue;
      }
      int type = table.type.id();
      if (table.decoded != null
          && attempt.decodedRows.get(table.type, table.high, table.low) == null
          && !table.store.contains(table.tree(), table.high, table.low, 0)) {
        left[0] += weights.of(type, DECODED_BYTES);
      }
      table.forEachChange((_, row, parcel) -> {
        if (table.store.read(table.tree(), table.high, table.low, row, attempt.input)) {
          found[0] += weights.of(type, attempt.input.remaining());
        }
        left[0] += parcel == null ? 0 : weights.of(type, parcel.length);
      });
    }
    return new TaskGrowth(found[0], left[0]);
  }

  TaskGrowth plus(long bytes) {
    return new TaskGrowth(foundBytes, leftBytes + bytes);
  }

  long bytes() {
    return leftBytes - foundBytes;
  }

  /**
   * The part of the spare room that it may fill. The more a task multiplies what it finds, the
   * sooner it stops, which leaves room for the tasks that work off its outputs.
   */
  double share() {
    return (double) foundBytes / leftBytes;
  }
}
