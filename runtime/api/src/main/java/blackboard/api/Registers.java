package blackboard.api;

import static jdk.incubator.vector.VectorOperators.LE;
import static jdk.incubator.vector.VectorOperators.MIN;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.UMIN;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The loops of {@link Vectors}, loaded only if the JVM has the module. Each holds a stretch of the
 * result in registers while all the rows go by.
 *
 * <p>No method is called on a vector that a loop carries. The compiler knows its class only from a
 * profile, and without one it makes an object of every vector, for as long as the process runs.
 */
final class Registers {
  private static final VectorSpecies<Integer> INT = IntVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Double> DOUBLE = DoubleVector.SPECIES_PREFERRED;
  static final int INTS = INT.length();
  private static final int DOUBLES = DOUBLE.length();

  private static final int SMALL_SIDE = 64;

  /** The rows of so many terms of a small product stay in the first cache. */
  private static final int CACHED_TERMS = 96;

  // Joined with a carried vector, these give the same vector with a class that is known.
  private static final IntVector NO_BITS = IntVector.zero(INT);
  private static final DoubleVector NOTHING = DoubleVector.broadcast(DOUBLE, -0.0);

  private Registers() {}

  /** Without such registers the JDK imitates them, far more slowly than a plain loop. */
  static boolean areWide() {
    return INTS >= 4;
  }

  static void minPlus(
      int[] into, int at, int count, int[] rows, int[] starts, int[] addends, int terms) {
    int j = 0;
    for (; j + 4 * INTS <= count; j += 4 * INTS) {
      minPlusFour(into, at + j, rows, starts, j, addends, terms);
    }
    // The last stretch may overlap the one before: a minimum can be taken twice.
    for (; j < count; j += 2 * INTS) {
      int first = Math.min(j, count - INTS);
      int second = Math.min(j + INTS, count - INTS);
      minPlusTwo(into, at, rows, starts, first, second, addends, terms);
    }
  }

  private static void minPlusFour(
      int[] into, int at, int[] rows, int[] starts, int column, int[] addends, int terms) {
    IntVector a = IntVector.fromArray(INT, into, at);
    IntVector b = IntVector.fromArray(INT, into, at + INTS);
    IntVector c = IntVector.fromArray(INT, into, at + 2 * INTS);
    IntVector d = IntVector.fromArray(INT, into, at + 3 * INTS);
    for (int k = 0; k < terms; k++) {
      int from = starts[k] + column;
      IntVector addend = IntVector.broadcast(INT, addends[k]);
      a = IntVector.fromArray(INT, rows, from).add(addend).lanewise(UMIN, a);
      b = IntVector.fromArray(INT, rows, from + INTS).add(addend).lanewise(UMIN, b);
      c = IntVector.fromArray(INT, rows, from + 2 * INTS).add(addend).lanewise(UMIN, c);
      d = IntVector.fromArray(INT, rows, from + 3 * INTS).add(addend).lanewise(UMIN, d);
    }
    NO_BITS.or(a).intoArray(into, at);
    NO_BITS.or(b).intoArray(into, at + INTS);
    NO_BITS.or(c).intoArray(into, at + 2 * INTS);
    NO_BITS.or(d).intoArray(into, at + 3 * INTS);
  }

  private static void minPlusTwo(
      int[] into, int at, int[] rows, int[] starts, int one, int other, int[] addends, int terms) {
    IntVector a = IntVector.fromArray(INT, into, at + one);
    IntVector b = IntVector.fromArray(INT, into, at + other);
    for (int k = 0; k < terms; k++) {
      IntVector addend = IntVector.broadcast(INT, addends[k]);
      a = IntVector.fromArray(INT, rows, starts[k] + one).add(addend).lanewise(UMIN, a);
      b = IntVector.fromArray(INT, rows, starts[k] + other).add(addend).lanewise(UMIN, b);
    }
    NO_BITS.or(a).intoArray(into, at + one);
    NO_BITS.or(b).intoArray(into, at + other);
  }

  /** Whether a product is of whole steps, and so small that {@link Tiles} would copy in vain. */
  static boolean isSmallBlock(int height, int width) {
    return height % 4 == 0 && width % (2 * INTS) == 0 && Math.max(height, width) <= SMALL_SIDE;
  }

  static void minPlusBlock(
      int[] into,
      int[] ats,
      int height,
      int width,
      int[] leftRows,
      int[] lefts,
      int[] rightRows,
      int[] rights,
      int terms) {
    for (int first = 0; first < terms; first += CACHED_TERMS) {
      int end = Math.min(first + CACHED_TERMS, terms);
      for (int i = 0; i < height; i += 4) {
        for (int j = 0; j < width; j += 2 * INTS) {
          minPlusFourRows(into, ats, i, j, leftRows, lefts, rightRows, rights, first, end);
        }
      }
    }
  }

  private static void minPlusFourRows(
      int[] into,
      int[] ats,
      int i,
      int j,
      int[] leftRows,
      int[] lefts,
      int[] rightRows,
      int[] rights,
      int first,
      int end) {
    IntVector a0 = IntVector.fromArray(INT, into, ats[i] + j);
    IntVector a1 = IntVector.fromArray(INT, into, ats[i] + j + INTS);
    IntVector b0 = IntVector.fromArray(INT, into, ats[i + 1] + j);
    IntVector b1 = IntVector.fromArray(INT, into, ats[i + 1] + j + INTS);
    IntVector c0 = IntVector.fromArray(INT, into, ats[i + 2] + j);
    IntVector c1 = IntVector.fromArray(INT, into, ats[i + 2] + j + INTS);
    IntVector d0 = IntVector.fromArray(INT, into, ats[i + 3] + j);
    IntVector d1 = IntVector.fromArray(INT, into, ats[i + 3] + j + INTS);
    for (int k = first; k < end; k++) {
      IntVector one = IntVector.fromArray(INT, rightRows, rights[k] + j);
      IntVector other = IntVector.fromArray(INT, rightRows, rights[k] + j + INTS);
      int left = lefts[k] + i;
      IntVector addend = IntVector.broadcast(INT, leftRows[left]);
      a0 = one.add(addend).lanewise(UMIN, a0);
      a1 = other.add(addend).lanewise(UMIN, a1);
      addend = IntVector.broadcast(INT, leftRows[left + 1]);
      b0 = one.add(addend).lanewise(UMIN, b0);
      b1 = other.add(addend).lanewise(UMIN, b1);
      addend = IntVector.broadcast(INT, leftRows[left + 2]);
      c0 = one.add(addend).lanewise(UMIN, c0);
      c1 = other.add(addend).lanewise(UMIN, c1);
      addend = IntVector.broadcast(INT, leftRows[left + 3]);
      d0 = one.add(addend).lanewise(UMIN, d0);
      d1 = other.add(addend).lanewise(UMIN, d1);
    }
    NO_BITS.or(a0).intoArray(into, ats[i] + j);
    NO_BITS.or(a1).intoArray(into, ats[i] + j + INTS);
    NO_BITS.or(b0).intoArray(into, ats[i + 1] + j);
    NO_BITS.or(b1).intoArray(into, ats[i + 1] + j + INTS);
    NO_BITS.or(c0).intoArray(into, ats[i + 2] + j);
    NO_BITS.or(c1).intoArray(into, ats[i + 2] + j + INTS);
    NO_BITS.or(d0).intoArray(into, ats[i + 3] + j);
    NO_BITS.or(d1).intoArray(into, ats[i + 3] + j + INTS);
  }

  static int leastSum(int[] one, int at, int[] other, int otherAt, int count) {
    // The last vector may overlap the one before.
    int last = count - INTS;
    IntVector least =
        IntVector.fromArray(INT, one, at + last)
            .add(IntVector.fromArray(INT, other, otherAt + last))
            .lanewise(UMIN, IntVector.broadcast(INT, Integer.MAX_VALUE));
    for (int j = 0; j < last; j += INTS) {
      IntVector ones = IntVector.fromArray(INT, one, at + j);
      least = ones.add(IntVector.fromArray(INT, other, otherAt + j)).lanewise(UMIN, least);
    }
    return NO_BITS.or(least).reduceLanes(MIN);
  }

  /** Two vectors at a time, of which the last may overlap those before. */
  static void margins(int[] into, int[] rows, int[] starts, int base, int count, int terms) {
    for (int j = 0; j < count; j += 2 * INTS) {
      int first = Math.min(j, count - INTS);
      int second = Math.min(j + INTS, count - INTS);
      IntVector one = IntVector.fromArray(INT, rows, base + first);
      IntVector other = IntVector.fromArray(INT, rows, base + second);
      for (int k = 0; k < terms; k++) {
        int least =
            IntVector.fromArray(INT, rows, starts[k] + first)
                .sub(one)
                .min(IntVector.fromArray(INT, rows, starts[k] + second).sub(other))
                .reduceLanes(MIN);
        into[k] = j == 0 ? least : Math.min(into[k], least);
      }
    }
  }

  /** The count is of whole vectors. */
  static int atMost(int[] one, int at, int[] other, int otherAt, int count, int[] found) {
    int hits = 0;
    for (int j = 0; j < count; j += INTS) {
      IntVector ones = IntVector.fromArray(INT, one, at + j);
      long bits = ones.compare(LE, IntVector.fromArray(INT, other, otherAt + j)).toLong();
      for (; bits != 0; bits &= bits - 1) {
        found[hits++] = j + Long.numberOfTrailingZeros(bits);
      }
    }
    return hits;
  }

  /** Returns how many elements it has done. */
  static int differences(int[] one, int[] other, int count, long[] bits) {
    int j = 0;
    for (; j + INTS <= count; j += INTS) {
      IntVector ones = IntVector.fromArray(INT, one, j);
      bits[j >> 6] |= ones.compare(NE, IntVector.fromArray(INT, other, j)).toLong() << j;
    }
    return j;
  }

  /** Likewise. */
  static int plusTimes(
      double[] into, int at, int count, double[] rows, int[] starts, double[] factors, int terms) {
    int j = 0;
    for (; j + 2 * DOUBLES <= count; j += 2 * DOUBLES) {
      DoubleVector a = DoubleVector.fromArray(DOUBLE, into, at + j);
      DoubleVector b = DoubleVector.fromArray(DOUBLE, into, at + j + DOUBLES);
      for (int k = 0; k < terms; k++) {
        DoubleVector factor = DoubleVector.broadcast(DOUBLE, factors[k]);
        a = DoubleVector.fromArray(DOUBLE, rows, starts[k] + j).mul(factor).add(a);
        b = DoubleVector.fromArray(DOUBLE, rows, starts[k] + j + DOUBLES).mul(factor).add(b);
      }
      NOTHING.add(a).intoArray(into, at + j);
      NOTHING.add(b).intoArray(into, at + j + DOUBLES);
    }
    return j;
  }
}
