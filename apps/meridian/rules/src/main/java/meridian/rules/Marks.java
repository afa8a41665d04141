package meridian.rules;

import blackboard.api.InPlace;
import java.util.Arrays;

/** A bit for each time in an array that has changed. */
record Marks(long[] bits) {
  Marks(int size) {
    this(new long[Math.ceilDiv(size, Long.SIZE)]);
  }

  void set(int index) {
    bits[index >> 6] |= 1L << index;
  }

  /** The first marked index from one on, or {@code end} if none comes before that. */
  int next(int from, int end) {
    for (int at = from; at < end; at = (at | 63) + 1) {
      long rest = bits[at >> 6] >>> at;
      if (rest != 0) {
        return Math.min(end, at + Long.numberOfTrailingZeros(rest));
      }
    }
    return end;
  }

  int count() {
    int count = 0;
    for (long word : bits) {
      count += Long.bitCount(word);
    }
    return count;
  }

  void clearBefore(int end) {
    Arrays.fill(bits, 0, end >> 6, 0);
    if (end >> 6 < bits.length) {
      bits[end >> 6] &= -1L << end;
    }
  }

  /** The marked indexes, ascending. */
  int[] indexes() {
    int[] indexes = new int[count()];
    int at = 0;
    for (int i = 0; i < bits.length; i++) {
      for (long rest = bits[i]; rest != 0; rest &= rest - 1) {
        indexes[at++] = i << 6 | Long.numberOfTrailingZeros(rest);
      }
    }
    return indexes;
  }

  /** Stores the marked times. */
  void copy(int[] times, InPlace.Ints stored) {
    for (int i = 0; i < bits.length; i++) {
      for (long rest = bits[i]; rest != 0; rest &= rest - 1) {
        int index = i << 6 | Long.numberOfTrailingZeros(rest);
        stored.set(index, times[index]);
      }
    }
  }
}
