package blackboard.wire.space;

import java.util.List;

/**
 * One committed step of a traced space. Sorting all partitions' events by {@code time}, a logical
 * clock, gives a serial order of them; ties may go either way.
 */
public sealed interface TraceEvent {
  long time();

  /** A client's tuple entered its bag or table, or a leased take's output was emitted. */
  record Wrote(long time, Tuple tuple) implements TraceEvent {}

  /** A tuple was taken, removed or dropped by a client, or its lease was completed. */
  record Removed(long time, Tuple tuple) implements TraceEvent {}

  /**
   * A tuple that was written or emitted earlier reached its bag, which has a merge. Only then does
   * it become part of that bag.
   */
  record Merged(long time, Tuple tuple) implements TraceEvent {}

  /**
   * A task committed.
   *
   * @param chosen for each of the rule's inputs, the bag tuples that it took, read or gathered, or
   *     saw with {@code all}; empty for a table
   */
  record Fired(
      long time,
      String rule,
      int stage,
      byte[] trigger,
      List<List<byte[]>> chosen,
      List<Tuple> emitted)
      implements TraceEvent {}

  /** A tuple may have been overtaken: it was parked or leased, or is held back in a recursion. */
  record Waited(long time, Tuple tuple) implements TraceEvent {}

  /** The run of the partition's tasks from here on. */
  record InRun(long time, long run, boolean joint) implements TraceEvent {}

  /**
   * A tuple that was {@link Removed} by a take reached nobody, and went back. What is in its row by
   * then is newer: a table's row stays, and a merged bag's tuple is folded in after it.
   *
   * @param isLate whether its handover had run out. The take was then final, and this is a new
   *     write.
   * @param isVoid whether it is a table's row that was written or removed meanwhile, and so stays
   *     away
   */
  record Returned(long time, Tuple tuple, boolean isLate, boolean isVoid) implements TraceEvent {
    public Returned(long time, Tuple tuple, boolean isLate) {
      this(time, tuple, isLate, false);
    }
  }
}
