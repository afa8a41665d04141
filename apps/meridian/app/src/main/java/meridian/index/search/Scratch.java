package meridian.index.search;

import java.util.Arrays;
import meridian.index.CellRows;
import meridian.index.Tables;
import meridian.rules.Names;
import meridian.rules.Times;

/**
 * The arrays in which one climb works. A thread's lookups use the same ones again: new arrays would
 * be half of all that a service allocates, and would push the index out of the processor's cache.
 */
public final class Scratch {
  private static final ThreadLocal<Scratch> FORWARD =
      ThreadLocal.withInitial(() -> new Scratch(true));
  private static final ThreadLocal<Scratch> BACKWARD =
      ThreadLocal.withInitial(() -> new Scratch(true));

  /** As many as a cell's name has room for. */
  private static final int LEVELS = 16;

  private static final long[] EMPTY = {};

  private final long[][] labelsByLevel = new long[LEVELS][];
  private long[] row = EMPTY;
  private int[] ints = {};

  /** Where the sums of {@link Touch} go. */
  int touched;

  private final boolean isThreads;

  /** How many searches have had a thread's labels. */
  private int owner;

  public Scratch() {
    this(false);
  }

  private Scratch(boolean isThreads) {
    this.isThreads = isThreads;
    Arrays.fill(labelsByLevel, EMPTY);
  }

  static Scratch forward(Tables tables) {
    return of(FORWARD, tables);
  }

  static Scratch backward(Tables tables) {
    return of(BACKWARD, tables);
  }

  /**
   * A thread that asks another service, or waits for a future, may meanwhile run the next step of
   * another lookup. That one's search would overwrite the labels of this one.
   */
  private static Scratch of(ThreadLocal<Scratch> threads, Tables tables) {
    return tables.mayWait() ? new Scratch() : threads.get();
  }

  /** Takes the labels from any earlier search, and gives the number for {@link #requireOwner}. */
  int take() {
    return isThreads ? ++owner : owner;
  }

  /** Overwritten labels would give a wrong time without any sign of it. */
  void requireOwner(int number) {
    if (number != owner) {
      throw new IllegalStateException("a search has run inside another, and taken its arrays");
    }
  }

  /** Labels for a cell, none of them reached. The array may be longer than the cell needs. */
  long[] unreached(CellRows rows) {
    int level = Names.level(rows.cell);
    int size = rows.size;
    if (labelsByLevel[level].length < size) {
      labelsByLevel[level] = new long[size];
    }
    Arrays.fill(labelsByLevel[level], 0, size, Times.NEVER);
    return labelsByLevel[level];
  }

  /** Room for at least this many ints. */
  int[] ints(int size) {
    if (ints.length < size) {
      ints = new int[2 * size];
    }
    return ints;
  }

  /** Room for at least this many times. */
  long[] row(int size) {
    if (row.length < size) {
      row = new long[2 * size];
    }
    return row;
  }
}
