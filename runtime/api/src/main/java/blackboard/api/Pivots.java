package blackboard.api;

import static jdk.incubator.vector.VectorOperators.UMIN;

import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The work of {@link Vectors#minPlusEliminate}. Pivots go four at a time, so that each later row is
 * loaded and stored once for four of them.
 *
 * <p>A pivot's row is first extended by what the later pivots of the four reach from it. A later
 * row then needs only its own four elements as they were, and no step waits for another.
 */
final class Pivots {
  private static final int NEVER = Integer.MAX_VALUE;
  private static final int PANEL = 4;
  private static final int MOST_LANES = 64;

  /** A listed row is where it starts, and its element in each pivot's column. */
  private static final int LISTED = 1 + PANEL;

  private final int[] matrix;
  private final int size;
  private final int[] listed;
  private int listedEnd;

  /** One vector of each pivot's row, with nothing in its own column or before. */
  private final int[] onward = new int[PANEL * MOST_LANES];

  // The pivots. If fewer are left, the last is taken again, which changes nothing.
  private int p0;
  private int p1;
  private int p2;
  private int p3;

  Pivots(int[] matrix, int size) {
    this.matrix = matrix;
    this.size = size;
    listed = new int[LISTED * size];
  }

  void eliminate(int pivots, boolean inRegisters) {
    if (!inRegisters || size < InRegisters.LANES) {
      eliminatePlainly(pivots);
      return;
    }
    for (p0 = 0; p0 < pivots; p0 += PANEL) {
      p1 = Math.min(p0 + 1, pivots - 1);
      p2 = Math.min(p0 + 2, pivots - 1);
      p3 = Math.min(p0 + 3, pivots - 1);
      eliminateAmongPivots();
      listRows();
      // The last stretch may overlap the one before: a minimum can be taken twice.
      for (int column = p0 + 1; column < size; column += InRegisters.LANES) {
        InRegisters.settle(this, Math.min(column, size - InRegisters.LANES));
        InRegisters.lower(this, Math.min(column, size - InRegisters.LANES));
      }
    }
  }

  private void eliminatePlainly(int pivots) {
    int[] pivot = new int[size];
    for (int k = 0; k < pivots; k++) {
      int[] row = new int[size - k - 1];
      System.arraycopy(matrix, k * size + k + 1, pivot, 0, row.length);
      for (int i = k + 1; i < size; i++) {
        if (at(i, k) != NEVER) {
          System.arraycopy(matrix, i * size + k + 1, row, 0, row.length);
          lower(row, at(i, k), pivot);
          System.arraycopy(row, 0, matrix, i * size + k + 1, row.length);
        }
      }
    }
  }

  /** The compiler makes vectors of a loop only if all its arrays have the same index. */
  private static void lower(int[] row, int addend, int[] pivot) {
    for (int j = 0; j < row.length; j++) {
      row[j] = Math.min(row[j] - addend, pivot[j]) + addend;
    }
  }

  private int at(int row, int column) {
    return matrix[row * size + column];
  }

  private void eliminateAmongPivots() {
    for (int k = p0; k < p3; k++) {
      for (int i = k + 1; i <= p3; i++) {
        for (int j = k + 1; j <= p3; j++) {
          matrix[i * size + j] = (int) Math.min(at(i, j), (long) at(i, k) + at(k, j));
        }
      }
    }
  }

  /** Lists the later rows that reach a pivot. A branch for that could not be foreseen. */
  private void listRows() {
    int end = 0;
    for (int start = (p3 + 1) * size, limit = size * size; start < limit; start += size) {
      int a0 = matrix[start + p0];
      int a1 = matrix[start + p1];
      int a2 = matrix[start + p2];
      int a3 = matrix[start + p3];
      listed[end] = start;
      listed[end + 1] = a0;
      listed[end + 2] = a1;
      listed[end + 3] = a2;
      listed[end + 4] = a3;
      end += (((a0 & a1 & a2 & a3) - NEVER) >> 31) & LISTED;
    }
    listedEnd = end;
  }

  /** Loaded only if the JVM has the module. */
  private static final class InRegisters {
    private static final VectorSpecies<Integer> INT = IntVector.SPECIES_PREFERRED;
    static final int LANES = INT.length();
    private static final IntVector NO_BITS = IntVector.zero(INT);

    /** A vector from here blanks out the columns that a pivot must leave alone. */
    private static final int[] NEVER_THEN_NOTHING =
        IntStream.range(0, 2 * LANES).map(lane -> lane < LANES ? NEVER : 0).toArray();

    /** Settles the pivots' own rows in the columns of one vector. */
    static void settle(Pivots of, int column) {
      int[] matrix = of.matrix;
      for (int t = 0; t < PANEL; t++) {
        int pivot = Math.min(of.p0 + t, of.p3);
        int start = pivot * of.size;
        IntVector row = IntVector.fromArray(INT, matrix, start + column);
        for (int earlier = 0; earlier < pivot - of.p0; earlier++) {
          row =
              IntVector.fromArray(INT, of.onward, earlier * LANES)
                  .add(matrix[start + of.p0 + earlier])
                  .lanewise(UMIN, row);
        }
        NO_BITS.or(row).intoArray(matrix, start + column);
        IntVector.fromArray(
                INT, NEVER_THEN_NOTHING, LANES - Math.clamp(pivot + 1 - column, 0, LANES))
            .or(row)
            .intoArray(of.onward, t * LANES);
      }
    }

    /** Applies the pivots to the listed rows, in those columns. */
    static void lower(Pivots of, int column) {
      int[] matrix = of.matrix;
      IntVector q3 = IntVector.fromArray(INT, of.onward, 3 * LANES);
      IntVector q2 = IntVector.fromArray(INT, of.onward, 2 * LANES);
      q2 = q3.add(of.at(of.p2, of.p3)).lanewise(UMIN, q2);
      IntVector q1 = IntVector.fromArray(INT, of.onward, LANES);
      q1 = q3.add(of.at(of.p1, of.p3)).lanewise(UMIN, q1);
      q1 = q2.add(of.at(of.p1, of.p2)).lanewise(UMIN, q1);
      IntVector q0 = IntVector.fromArray(INT, of.onward, 0);
      q0 = q3.add(of.at(of.p0, of.p3)).lanewise(UMIN, q0);
      q0 = q2.add(of.at(of.p0, of.p2)).lanewise(UMIN, q0);
      q0 = q1.add(of.at(of.p0, of.p1)).lanewise(UMIN, q0);
      int[] listed = of.listed;
      for (int i = 0, end = of.listedEnd; i != end; i += LISTED) {
        int at = listed[i] + column;
        IntVector one = q0.add(listed[i + 1]).lanewise(UMIN, q1.add(listed[i + 2]));
        IntVector other = q2.add(listed[i + 3]).lanewise(UMIN, q3.add(listed[i + 4]));
        IntVector.fromArray(INT, matrix, at)
            .lanewise(UMIN, one.lanewise(UMIN, other))
            .intoArray(matrix, at);
      }
    }
  }
}
