package blackboard.program;

/** What a program makes each stored tuple cost in memory beside its row, by type. */
public final class TupleCosts {
  public static final int TASK_BYTES = 80;

  /** What the indexes of waiting tasks add to one that lacks an input. */
  public static final int BLOCKED_BYTES = 350;

  /** The row that says when a tuple arrived. */
  private static final int ARRIVAL_BYTES = 44;

  private final int[] taskBytes;
  private final boolean[] timed;

  public TupleCosts(Schema schema) {
    int types = schema.rules().stream().mapToInt(rule -> rule.trigger().id() + 1).max().orElse(0);
    taskBytes = new int[types];
    timed = new boolean[types];
    for (RuleDef rule : schema.rules()) {
      taskBytes[rule.trigger().id()] += TASK_BYTES + (mayBlock(rule) ? BLOCKED_BYTES : 0);
      timed[rule.trigger().id()] |= rule.isTimed();
    }
  }

  /** No type from this one on costs anything. */
  public int typeCount() {
    return taskBytes.length;
  }

  public int ofTasks(int type) {
    return isTrigger(type) ? taskBytes[type] : 0;
  }

  /** Its tasks, and the note of its arrival if a rule waits for its age. */
  public int of(int type) {
    return isTrigger(type) ? taskBytes[type] + (timed[type] ? ARRIVAL_BYTES : 0) : 0;
  }

  private boolean isTrigger(int type) {
    return type >= 0 && type < taskBytes.length;
  }

  private static boolean mayBlock(RuleDef rule) {
    return rule.inputGuard() != null || rule.inputs().stream().anyMatch(TupleCosts::mayBeMissing);
  }

  private static boolean mayBeMissing(InputDef input) {
    return switch (input.kind()) {
      case TAKE, TAKE_ANY, READ, GATHER, EXISTING -> true;
      case ALL, SLOT, ROWS -> false;
    };
  }
}
