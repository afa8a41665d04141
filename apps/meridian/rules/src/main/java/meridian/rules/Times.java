package meridian.rules;

import java.util.Arrays;

/**
 * An array of travel times: ints for as long as they all fit, which halves what is stored, logged
 * and read, and longs from then on. One of the two arrays is empty.
 */
public record Times(int[] narrow, long[] wide) {
  /**
   * The time where there is no route. Two of them add up without overflow, and masking with it
   * turns the -1 that stands for it among ints back into it.
   */
  public static final long NEVER = (1L << 62) - 1;

  /**
   * What crossing a destination-only zone adds to a time. It is 35,000 years in milliseconds, so
   * the least sum crosses the fewest zones, and is the fastest of those that do.
   */
  public static final long CROSSING = 1L << 50;

  /**
   * The shortest row to {@link #fold}. The compiler vectorizes a loop only if it has seen it run
   * long, so short rows would slow the long ones down.
   */
  public static final int LONG_ROW = 24;

  /** The time across an edge, from its entry in {@link Weights#edges}. */
  public static long ofEdge(int weight) {
    return weight == Weights.CROSSING ? CROSSING : weight & NEVER;
  }

  static Times never(int size) {
    int[] narrow = new int[size];
    Arrays.fill(narrow, -1);
    return of(narrow);
  }

  static Times of(int[] narrow) {
    return new Times(narrow, new long[0]);
  }

  public boolean isNarrow() {
    return wide.length == 0;
  }

  public int size() {
    return narrow.length + wide.length;
  }

  public long get(int index) {
    return wide.length == 0 ? narrow[index] & NEVER : wide[index];
  }

  /** Some of the times, as ints if they fit. */
  Times at(int[] indexes) {
    Times chosen = never(indexes.length);
    if (isNarrow()) {
      for (int i = 0; i < indexes.length; i++) {
        chosen.narrow[i] = narrow[indexes[i]];
      }
      return chosen;
    }
    for (int i = 0; i < indexes.length; i++) {
      chosen = chosen.with(i, wide[indexes[i]]);
    }
    return chosen;
  }

  /** Stores a time in place, or in the wider copy that it returns. */
  Times with(int index, long time) {
    if (wide.length > 0) {
      wide[index] = time;
    } else if (time <= Integer.MAX_VALUE || time == NEVER) {
      narrow[index] = (int) time;
    } else {
      long[] widened = new long[narrow.length];
      Arrays.setAll(widened, this::get);
      widened[index] = time;
      return new Times(new int[0], widened);
    }
    return this;
  }

  /** Lowers {@code labels[heads[firstHead + j]]} to {@code base + get(first + j)}, for each j. */
  public void relax(int first, int count, long base, int[] heads, int firstHead, long[] labels) {
    for (int j = 0; j < count; j++) {
      int head = heads[firstHead + j];
      labels[head] = Math.min(labels[head], base + get(first + j));
    }
  }

  /**
   * Lowers {@code least[j]} to {@code base + get(offset + j)} for j in a range, for two rows at
   * once. Reading ints and writing longs tells the compiler that the arrays differ, so it uses
   * vector instructions.
   */
  public void fold(
      int offset, long base, int otherOffset, long otherBase, long[] least, int from, int to) {
    if (wide.length > 0) {
      for (int j = from; j < to; j++) {
        least[j] =
            Math.min(
                least[j], Math.min(base + wide[offset + j], otherBase + wide[otherOffset + j]));
      }
      return;
    }
    int[] times = narrow;
    for (int j = from; j < to; j++) {
      long one = base + (times[offset + j] & NEVER);
      long other = otherBase + (times[otherOffset + j] & NEVER);
      least[j] = Math.min(least[j], Math.min(one, other));
    }
  }
}
