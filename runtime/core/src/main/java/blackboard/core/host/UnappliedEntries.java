package blackboard.core.host;

import blackboard.core.log.Entry;
import blackboard.core.machine.Machine;
import blackboard.core.raft.Message.Append;
import blackboard.core.raft.Raft;
import blackboard.wire.memory.Account;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;

/**
 * Sets room aside for the entries that a follower saves, since it must then apply them. Leaders
 * each count on all of a node's free room, and hear too late that others have used it.
 */
final class UnappliedEntries {
  private record Saved(long lastIndex, long bytes) {}

  /** Tiny triggers take about so many times their bytes. Further from the line none is weighed. */
  private static final int MOST_TIMES_LOGGED = 32;

  private final Account memory;
  private final Machine machine;
  private final ArrayDeque<Saved> saved = new ArrayDeque<>();

  /** The size of the last append that had no room, until there is some. */
  private long refusedBytes;

  /** The probes since then from a leader that has committed nothing without this replica. */
  private int barrenProbes;

  UnappliedEntries(Account memory, Machine machine) {
    this.machine = machine;
    this.memory = memory;
  }

  /**
   * Whether to heed an append. Once one had no room, none is heeded until that one would have,
   * unless the group cannot commit without this replica.
   *
   * @param bytes the result of {@link #weigh}
   * @param isSpare whether the other voters that it can reach are a majority
   */
  boolean admit(Append append, long bytes, long ownLastIndex, BooleanSupplier isSpare) {
    long wanted = Math.max(bytes, refusedBytes);
    if (memory.mayExpectTuples(wanted)) {
      refusedBytes = 0;
      barrenProbes = 0;
      return true;
    }
    refusedBytes = wanted;
    if (append.commitIndex() > ownLastIndex) {
      barrenProbes = 0;
    } else if (append.probe()) {
      barrenProbes++;
    }
    return barrenProbes > Headroom.MOST_IGNORED_PROBES || !isSpare.getAsBoolean();
  }

  long bytes() {
    return saved.stream().mapToLong(Saved::bytes).sum();
  }

  boolean lackRoom() {
    return refusedBytes > 0;
  }

  /** For an append that is about to be saved. */
  void add(Append append, long bytes) {
    if (bytes > 0) {
      saved.add(new Saved(append.previousIndex() + append.entries().size(), bytes));
      memory.expectTuples(bytes);
    }
  }

  /** What the entries that are new to the replica may add to its state. */
  long weigh(Append append, long ownLastIndex) {
    long bytes = sum(append, ownLastIndex, entry -> plainLength(entry, machine));
    return memory.couldExpectTimes(MOST_TIMES_LOGGED, bytes)
        ? bytes
        : sum(append, ownLastIndex, it -> it.kind() == Raft.DATA ? machine.weigh(it.body()) : 0);
  }

  static int plainLength(Entry entry, Machine machine) {
    return entry.kind() == Raft.DATA ? machine.plainLength(entry.body()) : entry.body().length;
  }

  private static long sum(Append append, long ownLastIndex, ToLongFunction<Entry> weight) {
    long bytes = 0;
    long known = ownLastIndex - append.previousIndex();
    for (long i = known; known >= 0 && i < append.entries().size(); i++) {
      bytes += weight.applyAsLong(append.entries().get((int) i));
    }
    return bytes;
  }

  /** Returns the bytes of the entries up to this one, which the caller is to give back. */
  long takeUpTo(long index) {
    long bytes = 0;
    while (!saved.isEmpty() && saved.element().lastIndex <= index) {
      bytes += saved.remove().bytes;
    }
    return bytes;
  }
}
