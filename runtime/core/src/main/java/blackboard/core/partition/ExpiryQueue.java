package blackboard.core.partition;

import blackboard.core.verbs.Edit;

/** Keeps a table's due rows until all that was confirmed before they were found has had effect. */
sealed interface ExpiryQueue permits ExpiryInRuns, ExpiryBehindTriggers {
  boolean mayTakeMore();

  /** How many rows it takes at once. */
  default int mostRows() {
    return TableWalk.MOST_ROWS_AT_ONCE;
  }

  /** Takes rows that were found in this batch. */
  void add(Edit.Expire due);

  void work(Batch batch);

  /** When it wants a batch of its own. */
  long dueMillis();
}
