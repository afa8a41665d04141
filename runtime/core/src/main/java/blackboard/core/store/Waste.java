package blackboard.core.store;

import java.util.Arrays;

/**
 * What a store's large rows take beyond their bytes. The collector keeps arrays within regions of a
 * power of two bytes, so a row that is large beside a region can waste as much again. Immutable.
 */
public final class Waste {
  static final Waste NONE = new Waste(new long[0]);

  /** A row under this part of a region wastes too little to count. */
  private static final int PARTS = 8;

  private static final int SMALLEST_REGION_BYTES = 1 << 20;
  private static final int HEADER_BYTES = 16;

  /** For each tree, and in it for each power of two of a row's length. */
  private final long[] bytes;

  private Waste(long[] bytes) {
    this.bytes = bytes;
  }

  /** The most that an array of this length wastes. */
  public static int of(int length) {
    if (length < SMALLEST_REGION_BYTES / PARTS) {
      return 0;
    }
    int whole = length + HEADER_BYTES;
    return whole <= SMALLEST_REGION_BYTES / 2
        ? SMALLEST_REGION_BYTES / (SMALLEST_REGION_BYTES / whole) - length
        : Integer.highestOneBit(whole - 1) * 2 - length;
  }

  /** The same in a heap whose regions are this large. */
  static int of(int length, int regionBytes) {
    return length < regionBytes / PARTS ? 0 : of(length);
  }

  /** After a row has changed its length; one that is absent has none. */
  Waste replacing(int tree, int oldLength, int newLength) {
    if (oldLength == newLength || Math.max(oldLength, newLength) < SMALLEST_REGION_BYTES / PARTS) {
      return this;
    }
    long[] now = Arrays.copyOf(bytes, Math.max(bytes.length, (tree + 1) * Integer.SIZE));
    now[tree * Integer.SIZE + power(oldLength)] -= of(oldLength);
    now[tree * Integer.SIZE + power(newLength)] += of(newLength);
    return new Waste(now);
  }

  Waste without(int tree) {
    if (tree * Integer.SIZE >= bytes.length) {
      return this;
    }
    long[] now = bytes.clone();
    Arrays.fill(now, tree * Integer.SIZE, (tree + 1) * Integer.SIZE, 0);
    return new Waste(now);
  }

  long bytes(int regionBytes) {
    long sum = 0;
    for (int start = 0; start < bytes.length; start += Integer.SIZE) {
      for (int power = power(regionBytes / PARTS); power < Integer.SIZE; power++) {
        sum += bytes[start + power];
      }
    }
    return sum;
  }

  private static int power(int length) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(length);
  }
}
