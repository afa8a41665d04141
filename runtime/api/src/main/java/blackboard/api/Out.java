package blackboard.api;

import java.util.Arrays;
import java.util.List;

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

  /** Whether this task may emit to any tier: in a joint run, or in a space with only one. */
  boolean joint();

  /** False if {@link #emit} would fail because the tuple's key is in an earlier tier. */
  default <B> boolean mayEmit(Bag<?, B> bag, B tuple) {
    return true;
  }

  /**
   * Whether this task consumes a tuple at its trigger's key that was parked and has been retried.
   * Such a task runs late, so the tables may have moved on since that tuple's turn.
   */
  default boolean retried() {
    return false;
  }

  /**
   * Working memory until the task ends: an array of {@link #scratchLength} elements, all of one
   * value. It is cheaper than a new one, since it comes from the processor's cache and leaves no
   * garbage.
   */
  default int[] scratch(int leastLength, int value) {
    int[] array = new int[scratchLength(leastLength)];
    Arrays.fill(array, value);
    return array;
  }

  /**
   * Runs the parts, with the same result as if each followed the one before. If some fail, the
   * others still run, and then the first failure is thrown.
   *
   * <p>A node gives parts to its idle cores if none of them can reach anything that another could
   * change. They may have their own arrays and objects of the program's classes. They may share
   * strings, boxes, enums, {@link ReadOnlyInts}, and any {@link List#of} or object with only final
   * fields that holds such things. If a part can reach anything else, such as an {@code ArrayList}
   * or this {@code Out}, they all run on the task's own thread. A part should take 0.1 ms or more.
   */
  default void inParts(List<? extends Part> parts) {
    Throwable first = null;
    for (Part part : List.<Part>copyOf(parts)) {
      try {
        part.run();
      } catch (VirtualMachineError limit) {
        throw limit;
      } catch (Throwable failure) {
        first = first == null ? failure : first;
      }
    }
    if (first != null) {
      Out.<RuntimeException>rethrow(first);
    }
  }

  @SuppressWarnings("unchecked")
  private static <T extends Throwable> void rethrow(Throwable failure) throws T {
    throw (T) failure;
  }

  /**
   * The length of a {@link #scratch} array: at least 64, and up to a quarter more than was asked.
   */
  static int scratchLength(int leastLength) {
    if (leastLength < 0 || leastLength > 1 << 30) {
      throw new IllegalArgumentException("no scratch array has " + leastLength + " elements");
    }
    int length = Math.max(64, leastLength);
    int step = Integer.highestOneBit(length) / 4;
    return (length + step - 1) & -step;
  }
}
