package blackboard.api;

/** Where a task's outputs go. They all appear when it commits, or none does. */
public interface Out {
  <B> void emit(Bag<?, B> bag, B tuple);

  /** The highest stage that is open in this run; 0 in a space that does not work in runs. */
  int stage();

  /**
   * The run that this task belongs to, as writes and reads number it; 0 in a space that does not
   * work in runs.
   */
  long run();
}
