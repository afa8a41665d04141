package blackboard.program;

/** What a program makes each stored tuple cost in memory beside its row, by type. */
public final class TupleCosts {
  /** What a store charges for a row, beside its bytes. */
  public static final int ROW_BYTES = 40;

  public static final int TASK_BYTES = 80;

  /** What the indexes of waiting tasks add to one that lacks an input. */
  public static final int BLOCKED_BYTES = 350;

  /** The row that says when a tuple arrived. */
  private static final int ARRIVAL_BYTES = ROW_BYTES + 4;

  /** An index's row holds the position of its tuple. */
  private static final int ENTRY_BYTES = ROW_BYTES + 3 * Long.BYTES;

  private final int[] indexBytes;
  private final int[] taskBytes;
  private final boolean[] dated;

  public TupleCosts(Schema schema) {
    int types =
        schema.types().stream()
            .filter(type -> type.isBag() || !type.indexes().isEmpty())
            .mapToInt(type -> type.id() + 1)
            .max()
            .orElse(0);
    taskBytes = new int[types];
    dated = new boolean[types];
    indexBytes = new int[types];
    schema.indexes().forEach(index -> indexBytes[index.spec.type()] += ENTRY_BYTES);
    for (TupleType type : schema.types()) {
      if (type.merge() != null) {
        dated[type.id()] =
            schema.rules().stream()
                .noneMatch(rule -> rule.trigger().id() == type.id() && rule.firesForEveryTrigger());
      }
    }
    for (RuleDef rule : schema.rules()) {
      taskBytes[rule.trigger().id()] += TASK_BYTES + (rule.mayBlock() ? BLOCKED_BYTES : 0);
      dated[rule.trigger().id()] |= rule.isTimed();
    }
  }

  /** No type from this one on costs anything. */
  public int typeCount() {
    return taskBytes.length;
  }

  public int ofTasks(int type) {
    return isKnown(type) ? taskBytes[type] : 0;
  }

  /** Its tasks, its entries in indexes, and the note of its arrival if it gets one. */
  public int of(int type) {
    return ofTasks(type) + ofArrival(type) + ofIndexes(type);
  }

  public int ofIndexes(int type) {
    return isKnown(type) ? indexBytes[type] : 0;
  }

  public int ofArrival(int type) {
    return isKnown(type) && dated[type] ? ARRIVAL_BYTES : 0;
  }

  private boolean isKnown(int type) {
    return type >= 0 && type < taskBytes.length;
  }
}
