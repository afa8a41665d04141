package blackboard.api;

import static blackboard.api.Tiles.SIDE;
import static jdk.incubator.vector.VectorOperators.EQ;
import static jdk.incubator.vector.VectorOperators.MAX;
import static jdk.incubator.vector.VectorOperators.MIN;
import static jdk.incubator.vector.VectorOperators.OR;
import static jdk.incubator.vector.VectorOperators.ULT;
import static jdk.incubator.vector.VectorOperators.UMIN;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The loops of {@link Tiles}. As in {@link Registers}, no method is called on a vector that a loop
 * carries.
 */
final class TileRegisters {
  /** Two must fit in a tile's row. */
  private static final VectorSpecies<Integer> INT =
      2 * Registers.INTS <= SIDE ? IntVector.SPECIES_PREFERRED : IntVector.SPECIES_512;

  private static final int INTS = INT.length();
  private static final IntVector NO_BITS = IntVector.zero(INT);
  private static final IntVector INFINITE = IntVector.broadcast(INT, Integer.MAX_VALUE);

  /** So many rows and columns of a tile are in registers at once. */
  static final int ROWS = 4;

  static final int COLUMNS = 2 * INTS;

  private TileRegisters() {}

  static void lowerFloors(int[] floors, int[] rows, int start) {
    int last = floors.length - INTS;
    for (int j = 0; j < floors.length; j += INTS) {
      int at = Math.min(j, last);
      IntVector.fromArray(INT, rows, start + at)
          .min(IntVector.fromArray(INT, floors, at))
          .intoArray(floors, at);
    }
  }

  /** An infinite element lowers nothing, so its excess is infinite whatever its floor. */
  static void findExcesses(int[] floors, int[] rows, int start, int[][] byStrip, int term) {
    for (int strip = 0; strip < byStrip.length; strip++) {
      int first = Math.min(strip * SIDE, floors.length - SIDE);
      IntVector least = INFINITE;
      for (int j = 0; j < SIDE; j += INTS) {
        IntVector row = IntVector.fromArray(INT, rows, start + first + j);
        least =
            row.sub(IntVector.fromArray(INT, floors, first + j))
                .blend(INFINITE, row.compare(EQ, INFINITE))
                .min(least);
      }
      byStrip[strip][term] = NO_BITS.or(least).reduceLanes(MIN);
    }
  }

  /** Adds without overflow, and returns the least sum. */
  static int add(int[] one, int[] other, int[] sums) {
    IntVector least = INFINITE;
    for (int k = 0; k < sums.length; k += INTS) {
      IntVector sum =
          IntVector.fromArray(INT, one, k)
              .add(IntVector.fromArray(INT, other, k))
              .lanewise(UMIN, INFINITE);
      sum.intoArray(sums, k);
      least = sum.min(least);
    }
    return NO_BITS.or(least).reduceLanes(MIN);
  }

  /** Lists where the values are from {@code from} to before {@code to}, and counts those. */
  static int within(int[] values, int from, int to, int[] found) {
    int count = 0;
    for (int k = 0; k < values.length; k += INTS) {
      long bits = IntVector.fromArray(INT, values, k).sub(from).compare(ULT, to - from).toLong();
      for (; bits != 0; bits &= bits - 1) {
        found[count++] = k + Long.numberOfTrailingZeros(bits);
      }
    }
    return count;
  }

  /** That of the tile from row i and column j. It is negative if an element is. */
  static int slack(int[] into, int[] ats, int i, int j, int[] rowFloors, int[] columnFloors) {
    IntVector most = NO_BITS;
    IntVector bits = NO_BITS;
    for (int column = j; column < j + SIDE; column += INTS) {
      IntVector floors = IntVector.fromArray(INT, columnFloors, column);
      for (int row = i; row < i + SIDE; row++) {
        IntVector elements = IntVector.fromArray(INT, into, ats[row] + column);
        most = elements.sub(floors.add(rowFloors[row]).lanewise(UMIN, elements)).max(most);
        bits = elements.or(bits);
      }
    }
    return NO_BITS.or(bits).reduceLanes(OR) >> 31 | NO_BITS.or(most).reduceLanes(MAX);
  }

  /** Copies one strip of some chosen terms into a panel. */
  static void pack(
      int[] rows, int[] starts, int offset, int[] chosen, int first, int depth, int[] panel) {
    for (int k = 0; k < depth; k++) {
      int from = starts[chosen[first + k]] + offset;
      for (int j = 0; j < SIDE; j += INTS) {
        IntVector.fromArray(INT, rows, from + j).intoArray(panel, k * SIDE + j);
      }
    }
  }

  /** Lowers a piece of the tile from row i and column j by all the terms in the panels. */
  static void lower(
      int[] into, int[] ats, int i, int j, int row, int column, int[] left, int[] right, int depth) {
    int a = ats[i + row] + j + column;
    int b = ats[i + row + 1] + j + column;
    int c = ats[i + row + 2] + j + column;
    int d = ats[i + row + 3] + j + column;
    IntVector a0 = IntVector.fromArray(INT, into, a);
    IntVector a1 = IntVector.fromArray(INT, into, a + INTS);
    IntVector b0 = IntVector.fromArray(INT, into, b);
    IntVector b1 = IntVector.fromArray(INT, into, b + INTS);
    IntVector c0 = IntVector.fromArray(INT, into, c);
    IntVector c1 = IntVector.fromArray(INT, into, c + INTS);
    IntVector d0 = IntVector.fromArray(INT, into, d);
    IntVector d1 = IntVector.fromArray(INT, into, d + INTS);
    for (int k = 0; k < depth; k++) {
      IntVector one = IntVector.fromArray(INT, right, k * SIDE + column);
      IntVector other = IntVector.fromArray(INT, right, k * SIDE + column + INTS);
      IntVector addend = IntVector.broadcast(INT, left[k * SIDE + row]);
      a0 = one.add(addend).lanewise(UMIN, a0);
      a1 = other.add(addend).lanewise(UMIN, a1);
      addend = IntVector.broadcast(INT, left[k * SIDE + row + 1]);
      b0 = one.add(addend).lanewise(UMIN, b0);
      b1 = other.add(addend).lanewise(UMIN, b1);
      addend = IntVector.broadcast(INT, left[k * SIDE + row + 2]);
      c0 = one.add(addend).lanewise(UMIN, c0);
      c1 = other.add(addend).lanewise(UMIN, c1);
      addend = IntVector.broadcast(INT, left[k * SIDE + row + 3]);
      d0 = one.add(addend).lanewise(UMIN, d0);
      d1 = other.add(addend).lanewise(UMIN, d1);
    }
    NO_BITS.or(a0).intoArray(into, a);
    NO_BITS.or(a1).intoArray(into, a + INTS);
    NO_BITS.or(b0).intoArray(into, b);
    NO_BITS.or(b1).intoArray(into, b + INTS);
    NO_BITS.or(c0).intoArray(into, c);
    NO_BITS.or(c1).intoArray(into, c + INTS);
    NO_BITS.or(d0).intoArray(into, d);
    NO_BITS.or(d1).intoArray(into, d + INTS);
  }
}
