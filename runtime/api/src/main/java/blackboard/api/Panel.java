package blackboard.api;

import static jdk.incubator.vector.VectorOperators.UMIN;

import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Four pivots of an elimination, so that each later row is loaded and stored once for all of them.
 * It is loaded only if the JVM has the module, and keeps to the rules of {@link Registers}. The
 * launcher keeps its methods named {@code step...} from being inlined.
 *
 * <p>A pivot's row is first extended by what the panel's later pivots reach from it. A later row
 * then needs only its own four elements as they were, and no step waits for another. Taking a
 * minimum twice changes nothing, so vectors may overlap, and a short panel repeats its last pivot.
 */
final class Panel {
  private static final VectorSpecies<Integer> INT = IntVector.SPECIES_PREFERRED;
  private static final int LANES = INT.length();
  private static final int NEVER = Integer.MAX_VALUE;
  private static final IntVector NO_BITS = IntVector.zero(INT);

  static final int PIVOTS = 4;

  /** The columns of one pass over the rows. */
  static final int STRIP = 2 * LANES;

  /** A listed row is where it starts, and its element in each pivot's column. */
  private static final int LISTED = 1 + PIVOTS;

  /** A vector from here blanks out the columns that a pivot must leave alone. */
  private static final int[] NEVER_THEN_NOTHING =
      IntStream.range(0, 2 * LANES).map(lane -> lane < LANES ? NEVER : 0).toArray();

  private final int[] matrix;
  private final int size;
  private final int[] listed;
  private int listedEnd;

  /** For each vector of a strip, the pivots' rows, with nothing in their own columns or before. */
  private final int[] onward = new int[PIVOTS * STRIP];

  private int p0;
  private int p1;
  private int p2;
  private int p3;

  Panel(int[] matrix, int size) {
    this.matrix = matrix;
    this.size = size;
    listed = new int[LISTED * size];
  }

  /** Takes the next pivots, whose columns must have had all earlier ones. */
  void begin(int first, int last) {
    p0 = first;
    p1 = Math.min(first + 1, last);
    p2 = Math.min(first + 2, last);
    p3 = Math.min(first + 3, last);
    for (int k = p0; k < p3; k++) {
      for (int i = k + 1; i <= p3; i++) {
        for (int j = k + 1; j <= p3; j++) {
          matrix[i * size + j] = (int) Math.min(at(i, j), (long) at(i, k) + at(k, j));
        }
      }
    }
    listRows();
  }

  private int at(int row, int column) {
    return matrix[row * size + column];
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

  /** Applies the pivots to at least these columns. */
  void apply(int from, int to) {
    for (int column = from; column < to; column += STRIP) {
      int one = Math.min(column, size - LANES);
      int other = Math.min(column + LANES, size - LANES);
      boolean reachesOne = stepPivots(one, 0);
      if (column + LANES < to && stepPivots(other, PIVOTS * LANES)) {
        stepOnward(PIVOTS * LANES);
        if (reachesOne) {
          stepOnward(0);
          stepWideRows(one, other);
        } else {
          stepRows(other, PIVOTS * LANES);
        }
      } else if (reachesOne) {
        stepOnward(0);
        stepRows(one, 0);
      }
    }
  }

  /** Settles the pivots' own rows in one vector's columns, and returns whether any reaches one. */
  private boolean stepPivots(int column, int at) {
    IntVector all = IntVector.broadcast(INT, NEVER);
    for (int t = 0; t < PIVOTS; t++) {
      int pivot = Math.min(p0 + t, p3);
      int start = pivot * size;
      IntVector row = IntVector.fromArray(INT, matrix, start + column);
      for (int earlier = 0; earlier < pivot - p0; earlier++) {
        row =
            IntVector.fromArray(INT, onward, at + earlier * LANES)
                .add(matrix[start + p0 + earlier])
                .lanewise(UMIN, row);
      }
      NO_BITS.or(row).intoArray(matrix, start + column);
      int blank = Math.clamp(pivot + 1 - column, 0, LANES);
      IntVector rest = IntVector.fromArray(INT, NEVER_THEN_NOTHING, LANES - blank).or(row);
      rest.intoArray(onward, at + t * LANES);
      all = rest.and(all);
    }
    return NO_BITS.or(all).lt(NEVER).anyTrue();
  }

  /** Extends each pivot's row by the later ones'. */
  private void stepOnward(int at) {
    IntVector q3 = IntVector.fromArray(INT, onward, at + 3 * LANES);
    IntVector q2 = IntVector.fromArray(INT, onward, at + 2 * LANES);
    q2 = q3.add(at(p2, p3)).lanewise(UMIN, q2);
    IntVector q1 = IntVector.fromArray(INT, onward, at + LANES);
    q1 = q3.add(at(p1, p3)).lanewise(UMIN, q1);
    q1 = q2.add(at(p1, p2)).lanewise(UMIN, q1);
    IntVector q0 = IntVector.fromArray(INT, onward, at);
    q0 = q3.add(at(p0, p3)).lanewise(UMIN, q0);
    q0 = q2.add(at(p0, p2)).lanewise(UMIN, q0);
    q1.add(at(p0, p1)).lanewise(UMIN, q0).intoArray(onward, at);
    q1.intoArray(onward, at + LANES);
    q2.intoArray(onward, at + 2 * LANES);
  }

  /** Lowers the listed rows in one vector's columns. */
  private void stepRows(int column, int at) {
    int[] all = matrix;
    int[] rows = listed;
    IntVector q0 = IntVector.fromArray(INT, onward, at);
    IntVector q1 = IntVector.fromArray(INT, onward, at + LANES);
    IntVector q2 = IntVector.fromArray(INT, onward, at + 2 * LANES);
    IntVector q3 = IntVector.fromArray(INT, onward, at + 3 * LANES);
    for (int i = 0, end = listedEnd; i < end; i += LISTED) {
      int place = rows[i] + column;
      IntVector one = q0.add(rows[i + 1]).lanewise(UMIN, q1.add(rows[i + 2]));
      IntVector other = q2.add(rows[i + 3]).lanewise(UMIN, q3.add(rows[i + 4]));
      IntVector.fromArray(INT, all, place)
          .lanewise(UMIN, one.lanewise(UMIN, other))
          .intoArray(all, place);
    }
  }

  /** The same in two vectors' columns. */
  private void stepWideRows(int one, int other) {
    int[] all = matrix;
    int[] rows = listed;
    IntVector q0 = IntVector.fromArray(INT, onward, 0);
    IntVector q1 = IntVector.fromArray(INT, onward, LANES);
    IntVector q2 = IntVector.fromArray(INT, onward, 2 * LANES);
    IntVector q3 = IntVector.fromArray(INT, onward, 3 * LANES);
    IntVector r0 = IntVector.fromArray(INT, onward, 4 * LANES);
    IntVector r1 = IntVector.fromArray(INT, onward, 5 * LANES);
    IntVector r2 = IntVector.fromArray(INT, onward, 6 * LANES);
    IntVector r3 = IntVector.fromArray(INT, onward, 7 * LANES);
    for (int i = 0, end = listedEnd; i < end; i += LISTED) {
      int start = rows[i];
      IntVector a0 = IntVector.broadcast(INT, rows[i + 1]);
      IntVector a1 = IntVector.broadcast(INT, rows[i + 2]);
      IntVector a2 = IntVector.broadcast(INT, rows[i + 3]);
      IntVector a3 = IntVector.broadcast(INT, rows[i + 4]);
      IntVector x = IntVector.fromArray(INT, all, start + one);
      IntVector y = IntVector.fromArray(INT, all, start + other);
      x = a1.add(q1).lanewise(UMIN, a0.add(q0).lanewise(UMIN, x));
      y = a1.add(r1).lanewise(UMIN, a0.add(r0).lanewise(UMIN, y));
      a3.add(q3).lanewise(UMIN, a2.add(q2).lanewise(UMIN, x)).intoArray(all, start + one);
      a3.add(r3).lanewise(UMIN, a2.add(r2).lanewise(UMIN, y)).intoArray(all, start + other);
    }
  }
}
