package blackboard.core.engine.tuples;

import blackboard.program.ScratchArrays;
import blackboard.program.TupleType;
import blackboard.program.budget.Budget;
import blackboard.wire.codec.Output;
import blackboard.wire.codec.PastLimitException;
import blackboard.wire.space.Request;
import java.util.Arrays;

/** What one attempt has written, encoded one after another in a buffer, and its limits. */
public final class Outputs {
  static final int MAX_TUPLES = 1_000_000;
  public static final int MAX_BYTES = 64 << 20;

  /** A batch runs on one thread. */
  public final ScratchArrays scratch = ScratchArrays.current();

  private final Output buffer;
  private ParcelView[] emitted = {};
  private int[] partitions = {};
  private int emittedCount;
  private boolean allowed;
  private int tuples;

  public Outputs(Output buffer) {
    this.buffer = buffer;
  }

  public void clear() {
    buffer.reset();
    scratch.reclaim();
    emittedCount = 0;
    allowed = false;
    tuples = 0;
  }

  /** For when the guard has passed and the body begins. */
  public void allow() {
    allowed = true;
  }

  /** Encodes a tuple at once, so that later changes to its arrays do not reach it. */
  public void pack(TupleType type, Object tuple, ParcelView view) {
    count();
    int start = buffer.size();
    try {
      type.codec().write(tuple, buffer);
    } catch (PastLimitException e) {
      throw new Budget.Exceeded(String.valueOf(e.getMessage()));
    }
    checkSize(type, buffer.size() - start);
    checkLimits();
    view.show(type, tuple, buffer, start);
  }

  public static void checkSize(TupleType type, int length) {
    if (length > Request.MAX_TUPLE_BYTES) {
      throw new Budget.Exceeded(
          "a %s has %d bytes; the limit is %d"
              .formatted(type.name(), length, Request.MAX_TUPLE_BYTES));
    }
  }

  /** The view for the next emitted tuple, which counts once {@link #emit} has been called. */
  public ParcelView next() {
    if (emittedCount == emitted.length) {
      emitted = Arrays.copyOf(emitted, 2 * emittedCount + 1);
      partitions = Arrays.copyOf(partitions, emitted.length);
    }
    // One at a time, since a task can be stopped only between its calls.
    if (emitted[emittedCount] == null) {
      emitted[emittedCount] = new ParcelView();
    }
    return emitted[emittedCount];
  }

  public void emit(int partition) {
    partitions[emittedCount++] = partition;
  }

  public int emittedCount() {
    return emittedCount;
  }

  public ParcelView emitted(int index) {
    return emitted[index];
  }

  public int partition(int index) {
    return partitions[index];
  }

  /** How many tuples and rows it has written or removed. */
  public int tuples() {
    return tuples;
  }

  public long bytes() {
    return buffer.size();
  }

  /** Counts a tuple that is written or removed. */
  public void count() {
    if (!allowed) {
      throw new IllegalStateException("when() may only look at its inputs; change them in fire()");
    }
    tuples++;

    checkLimits();
  }

  private void checkLimits() {
    if (tuples > MAX_TUPLES || buffer.size() > MAX_BYTES) {
      throw new Budget.Exceeded(
          "a task may write %d tuples and %d bytes at most; go on in another task"
              .formatted(MAX_TUPLES, MAX_BYTES));
    }
  }
}
