package blackboard.core.engine;

import blackboard.core.store.Store;
import blackboard.core.store.Waste;
import blackboard.program.InputDef;
import blackboard.program.RuleDef;
import blackboard.program.Schema;
import java.util.Arrays;

/**
 * What a program's tuples cost in memory beside their bytes. Only a leader has tasks, but any
 * replica may have to lead, so all of them count the tasks.
 */
public final class Weights {
  private static final int TASK_BYTES = 80;

  /** What the indexes of {@link Blocked} add to a task. */
  private static final int BLOCKED_BYTES = 350;

  /** For a tuple whose type is not worth looking up: a row with one task. */
  public static final int USUAL_BYTES = Store.ROW_OVERHEAD_BYTES + TASK_BYTES;

  private final int[] taskBytes;

  /** The most that any tuple costs. */
  final int heaviestBytes;

  public Weights(Schema schema) {
    taskBytes =
        new int[schema.rules().stream().mapToInt(rule -> rule.trigger().id() + 1).max().orElse(0)];
    for (RuleDef rule : schema.rules()) {
      taskBytes[rule.trigger().id()] += TASK_BYTES + (mayBlock(rule) ? BLOCKED_BYTES : 0);
    }
    heaviestBytes = Store.ROW_OVERHEAD_BYTES + Arrays.stream(taskBytes).max().orElse(0);
  }

  /** A tuple of any type, with one task. */
  public static long usual(int length) {
    return (long) length + Waste.of(length) + USUAL_BYTES;
  }

  /** The tasks that a store's tuples trigger. */
  public long ofTasks(Store store) {
    long bytes = 0;
    for (int type = 0; type < taskBytes.length; type++) {
      bytes += taskBytes[type] * store.rowCount(Trees.tuples(type));
    }
    return bytes;
  }

  /** One stored tuple with its tasks. */
  long of(int type, int length) {
    return (long) length
        + Waste.of(length)
        + Store.ROW_OVERHEAD_BYTES
        + (type < taskBytes.length ? taskBytes[type] : 0);
  }

  private static boolean mayBlock(RuleDef rule) {
    return rule.inputGuard() != null || rule.inputs().stream().anyMatch(Weights::mayBeMissing);
  }

  private static boolean mayBeMissing(InputDef input) {
    return switch (input.kind()) {
      case TAKE, TAKE_ANY, READ, GATHER, EXISTING -> true;
      case ALL, SLOT, ROWS -> false;
    };
  }
}
