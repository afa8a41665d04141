package meridian.rules;

import blackboard.api.InPlace;
import java.util.Arrays;

/**
 * Changes to an array of narrow {@link Times}. Neighbouring times share most of their routes, and
 * so move by the same amount. A <em>shift</em> says that for a stretch of them, in one long:
 *
 * <pre>
 * | first index: 22 bits | count: 10 | amount, which may wrap around: 32 |
 * </pre>
 */
final class Shifts {
  private static final int COUNT_BITS = 10;
  private static final int LONGEST = (1 << COUNT_BITS) - 1;

  /** An array may have so many times. */
  static final int MOST_TIMES = 1 << (Integer.SIZE - COUNT_BITS);

  private long[] shifts = new long[256];
  private int size;

  // The last shift, which may still grow.
  private int first;
  private int end;
  private int amount;

  /** Indexes must ascend. */
  void add(int index, int by) {
    if (index != end || by != amount || end - first == LONGEST) {
      close();
      first = index;
      amount = by;
    }
    end = index + 1;
  }

  private void close() {
    if (first == end) {
      return;
    }
    if (size == shifts.length) {
      shifts = Arrays.copyOf(shifts, 2 * size);
    }
    shifts[size++] =
        (long) (first << COUNT_BITS | (end - first)) << Integer.SIZE
            | Integer.toUnsignedLong(amount);
    first = end;
  }

  long[] toArray() {
    close();
    return Arrays.copyOf(shifts, size);
  }

  static int first(long shift) {
    return (int) (shift >>> (Integer.SIZE + COUNT_BITS));
  }

  static int end(long shift) {
    return first(shift) + ((int) (shift >>> Integer.SIZE) & LONGEST);
  }

  static long[] negated(long[] shifts) {
    return Arrays.stream(shifts)
        .map(shift -> (shift & -1L << Integer.SIZE) | Integer.toUnsignedLong(-(int) shift))
        .toArray();
  }

  static int countTimes(long[] shifts) {
    return Arrays.stream(shifts).mapToInt(shift -> end(shift) - first(shift)).sum();
  }

  static void apply(long[] shifts, InPlace.Ints times) {
    for (long shift : shifts) {
      times.add(first(shift), end(shift) - first(shift), (int) shift);
    }
  }

  /** Changes them where they are, since a time that has been shifted fits an int. */
  static void apply(long[] shifts, Times times) {
    for (long shift : shifts) {
      for (int index = first(shift); index < end(shift); index++) {
        var _ = times.with(index, ((int) times.get(index) + (int) shift) & Times.NEVER);
      }
    }
  }
}
