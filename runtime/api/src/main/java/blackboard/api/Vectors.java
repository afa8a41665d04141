package blackboard.api;

import java.util.Objects;

/**
 * Arithmetic on rows of a matrix, in the processor's vector registers where the JVM has the module
 * {@code jdk.incubator.vector}, as nodes do. The results are the same, bit for bit, everywhere.
 *
 * <p>A product combines some rows, which start at {@code rows[starts[k]]} for each k below {@code
 * terms}, into {@code count} elements from {@code into[at]}. Those may lie in the same array as the
 * rows, but must overlap none. Counts of 16 or more gain most.
 */
public final class Vectors {
  private static final boolean IN_REGISTERS =
      ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent() && Registers.areWide();

  private Vectors() {}

  /**
   * Lowers {@code into[at + j]} to the least {@code addends[k] + rows[starts[k] + j]}: the step of
   * shortest paths, schedules and alignments. For numbers that are not negative no sum overflows,
   * so {@link Integer#MAX_VALUE} serves as infinity.
   */
  public static void minPlus(
      int[] into, int at, int count, int[] rows, int[] starts, int[] addends, int terms) {
    Objects.checkFromIndexSize(at, count, into.length);
    Objects.checkFromToIndex(0, terms, addends.length);
    checkRows(rows.length, starts, terms, count, rows == into ? at : -count);
    if (IN_REGISTERS && count >= Registers.INTS) {
      Registers.minPlus(into, at, count, rows, starts, addends, terms);
      return;
    }
    int[] least = new int[count];
    flip(into, at, least, 0, count);
    int[] row = new int[count];
    for (int k = 0; k < terms; k++) {
      System.arraycopy(rows, starts[k], row, 0, count);
      lowerFlipped(least, addends[k], row);
    }
    flip(least, 0, into, at, count);
  }

  /** With its sign flipped, a sum of up to 32 bits compares as it should. */
  static void flip(int[] from, int at, int[] to, int toAt, int count) {
    for (int j = 0; j < count; j++) {
      to[toAt + j] = from[at + j] ^ Integer.MIN_VALUE;
    }
  }

  /** The compiler makes vectors of a loop only if all its arrays have the same index. */
  static void lowerFlipped(int[] least, int addend, int[] row) {
    int flipped = addend ^ Integer.MIN_VALUE;
    for (int j = 0; j < least.length; j++) {
      least[j] = Math.min(least[j], flipped + row[j]);
    }
  }

  /**
   * The same for many rows at once, which is about twice as fast on large matrices. It lowers
   * {@code into[ats[i] + j]} to the least {@code rows[lefts[k] + i] + rows[rights[k] + j]}, for i
   * below {@code height} and j below {@code width}. The result's rows must ascend.
   */
  public static void minPlusMatrices(
      int[] into,
      int[] ats,
      int height,
      int width,
      int[] rows,
      int[] lefts,
      int[] rights,
      int terms) {
    multiply(into, ats, height, width, rows, lefts, rows, rights, terms);
  }

  /** The same for factors in two arrays, which {@code lefts} and {@code rights} point into. */
  public static void minPlusProduct(
      int[] into,
      int[] ats,
      int height,
      int width,
      ReadOnlyInts left,
      int[] lefts,
      ReadOnlyInts right,
      int[] rights,
      int terms) {
    multiply(into, ats, height, width, left.elements(), lefts, right.elements(), rights, terms);
  }

  private static void multiply(
      int[] into,
      int[] ats,
      int height,
      int width,
      int[] left,
      int[] lefts,
      int[] right,
      int[] rights,
      int terms) {
    checkRows(into.length, ats, height, width, -width);
    for (int i = 1; i < height; i++) {
      if (ats[i] - ats[i - 1] < width) {
        throw new IllegalArgumentException(
            "the result's row at %d overlaps the one at %d, or precedes it"
                .formatted(ats[i], ats[i - 1]));
      }
    }
    checkRows(left.length, lefts, terms, height, -height);
    checkRows(right.length, rights, terms, width, -width);
    if (IN_REGISTERS && into != left && into != right && Registers.isSmallBlock(height, width)) {
      Registers.minPlusBlock(into, ats, height, width, left, lefts, right, rights, terms);
      return;
    }
    new Tiles(into, ats, height, width, IN_REGISTERS).multiply(left, lefts, right, rights, terms);
  }

  /**
   * Gaussian elimination with min and plus, in a square matrix of numbers that are not negative,
   * stored row after row. For each k below {@code pivots} in turn, it lowers element (i, j) to (i,
   * k) + (k, j), for all i and j above k. {@link Integer#MAX_VALUE} serves as infinity.
   */
  public static void minPlusEliminate(int[] matrix, int size, int pivots) {
    Objects.checkFromToIndex(0, pivots, size);
    Objects.checkFromToIndex(0, (long) size * size, matrix.length);
    if (IN_REGISTERS && size >= Registers.INTS) {
      Pivots.eliminateInRegisters(matrix, size, pivots);
    } else {
      Pivots.eliminatePlainly(matrix, size, pivots);
    }
  }

  /**
   * Adds each {@code factors[k] * rows[starts[k] + j]} to {@code into[at + j]}, in the order of k:
   * the step of a matrix product. Every product and every sum is rounded by itself.
   */
  public static void plusTimes(
      double[] into, int at, int count, double[] rows, int[] starts, double[] factors, int terms) {
    Objects.checkFromIndexSize(at, count, into.length);
    Objects.checkFromToIndex(0, terms, factors.length);
    checkRows(rows.length, starts, terms, count, rows == into ? at : -count);
    int done =
        IN_REGISTERS ? Registers.plusTimes(into, at, count, rows, starts, factors, terms) : 0;
    for (int k = 0; k < terms && done < count; k++) {
      for (int j = done; j < count; j++) {
        into[at + j] += factors[k] * rows[starts[k] + j];
      }
    }
  }

  /**
   * Finds where the first {@code count} elements of two arrays differ.
   *
   * @return bit {@code j % 64} of element {@code j / 64} is set if they differ at j
   */
  public static long[] differences(int[] one, int[] other, int count) {
    Objects.checkFromToIndex(0, count, Math.min(one.length, other.length));
    long[] bits = new long[Math.ceilDiv(count, Long.SIZE)];
    for (int j = IN_REGISTERS ? Registers.differences(one, other, count, bits) : 0;
        j < count;
        j++) {
      bits[j >> 6] |= (one[j] == other[j] ? 0L : 1L) << j;
    }
    return bits;
  }

  /**
   * Finds each j below {@code count} where {@code one[at + j] <= other[otherAt + j]}.
   *
   * @param found gets them in ascending order, and must be neither of the others
   * @return how many there are
   */
  public static int atMost(int[] one, int at, int[] other, int otherAt, int count, int[] found) {
    Objects.checkFromIndexSize(at, count, one.length);
    Objects.checkFromIndexSize(otherAt, count, other.length);
    Objects.checkFromToIndex(0, count, found.length);
    if (found == one || found == other) {
      throw new IllegalArgumentException("the result needs an array of its own");
    }
    int whole = IN_REGISTERS ? count & -Registers.INTS : 0;
    int hits = whole > 0 ? Registers.atMost(one, at, other, otherAt, whole, found) : 0;
    for (int j = whole; j < count; j++) {
      if (one[at + j] <= other[otherAt + j]) {
        found[hits++] = j;
      }
    }
    return hits;
  }

  /**
   * The least {@code one[at + j] + other[otherAt + j]} for j below {@code count}, or {@link
   * Integer#MAX_VALUE} if that is less: one element of a {@link #minPlus}, for numbers that are not
   * negative.
   */
  public static int leastSum(int[] one, int at, int[] other, int otherAt, int count) {
    Objects.checkFromIndexSize(at, count, one.length);
    Objects.checkFromIndexSize(otherAt, count, other.length);
    if (IN_REGISTERS && count >= Registers.INTS) {
      return Registers.leastSum(one, at, other, otherAt, count);
    }
    int least = Integer.MAX_VALUE ^ Integer.MIN_VALUE;
    for (int j = 0; j < count; j++) {
      least = Math.min(least, (one[at + j] + other[otherAt + j]) ^ Integer.MIN_VALUE);
    }
    return least ^ Integer.MIN_VALUE;
  }

  /**
   * Sets {@code into[k]} to the least {@code rows[starts[k] + j] - rows[base + j]} for j below
   * {@code count}, for each k below {@code terms}: how far each row stays above one of them.
   */
  public static void minPlusMargins(
      int[] into, ReadOnlyInts rows, int[] starts, int base, int count, int terms) {
    int[] elements = rows.elements();
    Objects.checkFromToIndex(0, terms, into.length);
    Objects.checkFromIndexSize(base, count, elements.length);
    checkRows(elements.length, starts, terms, count, -count);
    if (into == elements || into == starts) {
      throw new IllegalArgumentException("the result needs an array of its own");
    }
    if (IN_REGISTERS && count >= Registers.INTS) {
      Registers.margins(into, elements, starts, base, count, terms);
      return;
    }
    for (int k = 0; k < terms; k++) {
      int least = Integer.MAX_VALUE;
      for (int j = 0; j < count; j++) {
        least = Math.min(least, elements[starts[k] + j] - elements[base + j]);
      }
      into[k] = least;
    }
  }

  /** Comes first, since how far a failed or overlapping call gets would depend on the processor. */
  private static void checkRows(int length, int[] starts, int terms, int count, int target) {
    if (target + count <= 0 && areWithin(length, starts, terms, count)) {
      return;
    }
    for (int k = 0; k < terms; k++) {
      Objects.checkFromIndexSize(starts[k], count, length);
      if (Math.abs((long) starts[k] - target) < count) {
        throw new IllegalArgumentException(
            "the row at %d overlaps the result at %d".formatted(starts[k], target));
      }
    }
  }

  /** With no branch for each row, which a short product would spend a tenth of its time on. */
  private static boolean areWithin(int length, int[] starts, int terms, int count) {
    int last = length - count;
    int signs = count | last;
    for (int k = 0; k < terms; k++) {
      signs |= starts[k] | (last - starts[k]);
    }
    return signs >= 0;
  }
}
