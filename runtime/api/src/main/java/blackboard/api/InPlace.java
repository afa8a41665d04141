package blackboard.api;

import java.util.Objects;
import java.util.function.Function;

/**
 * A large row whose arrays a task reads and changes where they are stored. It pays for the elements
 * that it touches, while {@code get} and {@code set} decode, encode and compare the whole row.
 *
 * <p>The changes commit with the task, which sees them at once, also through {@code get}. They must
 * leave the row's key as it is. Storing or removing the row ends this view of it.
 */
public interface InPlace<R> {
  /**
   * The row with every {@code int[]} and {@code long[]} in it left empty. Its records' constructors
   * must accept such arrays, and keep them without a copy.
   */
  R outline();

  /** One of the row's arrays, however deep it lies, such as {@code ints(Histogram::counts)}. */
  Ints ints(Function<R, int[]> array);

  Longs longs(Function<R, long[]> array);

  /** A stored {@code int[]}. */
  interface Ints {
    int length();

    int get(int index);

    void set(int index, int value);

    /**
     * Adds an amount to {@code count} elements, from the one at {@code first}. The sums may wrap
     * around. It need not even read them, as long as a task changes the array only in this way and
     * in ascending order.
     */
    default void add(int first, int count, int amount) {
      Objects.checkFromIndexSize(first, count, length());
      for (int index = first; index < first + count; index++) {
        set(index, get(index) + amount);
      }
    }

    /**
     * Sets each element whose bit is set to the same one of {@code values}. The bits are as {@link
     * Vectors#differences} gives them. It costs about as much as a copy of the array.
     */
    default void setWhere(long[] bits, int[] values) {
      for (int i = 0; i < bits.length; i++) {
        for (long rest = bits[i]; rest != 0; rest &= rest - 1) {
          int index = i << 6 | Long.numberOfTrailingZeros(rest);
          set(index, values[index]);
        }
      }
    }

    /** Copies all the elements to the start of an array. */
    default void copyTo(int[] into) {
      copyTo(0, into, length());
    }

    /** The same for {@code count} elements, from the one at {@code first}. */
    void copyTo(int first, int[] into, int count);

    /** The same, to {@code into[at]} onwards. */
    default void copyInto(int first, int[] into, int at, int count) {
      int[] piece = new int[count];
      copyTo(first, piece, count);
      System.arraycopy(piece, 0, into, at, count);
    }
  }

  /** A stored {@code long[]}. */
  interface Longs {
    int length();

    long get(int index);

    void set(int index, long value);
  }
}
