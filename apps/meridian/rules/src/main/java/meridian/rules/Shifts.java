package meridian.rules;

import blackboard.api.InPlace;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Changes to an array of narrow {@link Times}. Neighbouring times share most of their routes, and
 * so move by the same amount. A <em>shift</em> says that for a stretch of them, in one long:
 *
 * <pre>
 * | first index: 22 bits | count: 10 | amount, which may wrap around: 32 |
 * </pre>
 *
 * <p>A clique's row mostly changes as the one above did. So shifts travel <em>folded</em>: a long
 * with a count of 0 stands for some earlier shifts, each one row further on.
 *
 * <pre>
 * | a row's length: 22 bits | 0: 10 | how many shifts back: 16 | how many: 16 |
 * </pre>
 */
final class Shifts {
  private static final int COUNT_BITS = 10;
  private static final int LONGEST = (1 << COUNT_BITS) - 1;

  private static final int INDEX_SHIFT = Integer.SIZE + COUNT_BITS;

  /** An array may have so many times. */
  static final int MOST_TIMES = 1 << (Integer.SIZE - COUNT_BITS);

  private long[] shifts = new long[256];
  private int size;

  // The last shift, which may still grow.
  private int first;
  private int end;
  private int amount;

  /** Stretches must ascend, and be no longer than a shift. */
  void add(int index, int count, int by) {
    if (by == 0) {
      return;
    }
    if (index != end || by != amount || end - first + count > LONGEST) {
      close();
      first = index;
      amount = by;
    }
    end = index + count;
  }

  /** Adds lists that each have some columns of the same rows, in the order of those columns. */
  void addByRow(List<Shifts> lists, int firstRow, int endRow, IntUnaryOperator rowEnd) {
    lists.forEach(Shifts::close);
    Shifts[] some = lists.stream().filter(list -> list.size > 0).toArray(Shifts[]::new);
    int[] taken = new int[some.length];
    for (int row = firstRow; row < endRow; row++) {
      int limit = rowEnd.applyAsInt(row);
      for (int i = 0; i < some.length; i++) {
        long[] list = some[i].shifts;
        int at = taken[i];
        for (; at < some[i].size && first(list[at]) < limit; at++) {
          add(first(list[at]), end(list[at]) - first(list[at]), (int) list[at]);
        }
        taken[i] = at;
      }
    }
  }

  static long[] concat(List<Shifts> lists) {
    lists.forEach(Shifts::close);
    long[] all = new long[lists.stream().mapToInt(list -> list.size).sum()];
    int at = 0;
    for (Shifts list : lists) {
      System.arraycopy(list.shifts, 0, all, at, list.size);
      at += list.size;
    }
    return all;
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
    return (int) (shift >>> INDEX_SHIFT);
  }

  static int end(long shift) {
    return first(shift) + ((int) (shift >>> Integer.SIZE) & LONGEST);
  }

  static long[] folded(long[] shifts, int rowLength) {
    long row = (long) rowLength << INDEX_SHIFT;
    long[] folded = new long[shifts.length];
    int size = 0;
    int above = 0;
    for (int at = 0; at < shifts.length; ) {
      while (first(shifts[above]) < first(shifts[at]) - rowLength) {
        above++;
      }
      int most = at - above > Character.MAX_VALUE ? 0 : Character.MAX_VALUE;
      int count = 0;
      while (count < most
          && at + count < shifts.length
          && shifts[above + count] + row == shifts[at + count]) {
        count++;
      }
      folded[size++] = count < 2 ? shifts[at] : row | (long) (at - above) << Character.SIZE | count;
      at += Math.max(1, count);
      above += count;
    }
    return Arrays.copyOf(folded, size);
  }

  /** Shifts that are not folded come back as they are. */
  static long[] unfolded(long[] folded) {
    int size = 0;
    for (long shift : folded) {
      size += isFold(shift) ? (char) shift : 1;
    }
    if (size == folded.length) {
      return folded;
    }
    long[] shifts = new long[size];
    int at = 0;
    for (long shift : folded) {
      if (isFold(shift)) {
        long row = shift & -1L << INDEX_SHIFT;
        int back = (int) shift >>> Character.SIZE;
        for (int end = at + (char) shift; at != end; at++) {
          shifts[at] = shifts[at - back] + row;
        }
      } else {
        shifts[at++] = shift;
      }
    }
    return shifts;
  }

  private static boolean isFold(long shift) {
    return end(shift) == first(shift);
  }

  /** They may be folded. */
  static long[] negated(long[] shifts) {
    return Arrays.stream(shifts)
        .map(shift ->
            isFold(shift)
                ? shift
                : (shift & -1L << Integer.SIZE) | Integer.toUnsignedLong(-(int) shift))
        .toArray();
  }

  static int countTimes(long[] shifts) {
    int count = 0;
    for (long shift : shifts) {
      count += end(shift) - first(shift);
    }
    return count;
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
