package meridian.index.search;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;
import meridian.rules.Times;

/** A {@link Sweep}'s way through a group of rows, where the JVM has the module for vectors. */
final class VectorSweep {
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> INTS =
      VectorSpecies.of(int.class, VectorShape.forBitSize(Math.max(64, LONGS.vectorBitSize() / 2)));

  static final int LANES = LONGS.length();

  private VectorSweep() {}

  /**
   * Follows the arcs of some vertices of one group, which must start at least {@link #LANES} into
   * the times. The rows line up at their ends, so only a row's first vector reaches beyond it. That
   * needs no mask, since it spoils only the lanes of vertices that are done.
   *
   * @param lined room for the first row and one vector
   */
  static void run(
      int[] narrow,
      long[] wide,
      int first,
      int rows,
      int start,
      int count,
      int[] heads,
      int firstHead,
      long[] labels,
      long bound,
      long[] lined) {
    int pad = -count & (LANES - 1);
    int end = pad + count;
    int head = firstHead - pad;
    for (int j = pad; j < end; j++) {
      lined[j] = labels[heads[head + j]];
    }
    for (int row = 0, offset = start - pad; row < rows; offset += count - ++row) {
      if (row > 0) {
        labels[first + row] = lined[pad + row - 1];
      }
      long label = labels[first + row];
      if (label < bound && narrow.length == 0) {
        for (int j = (pad + row) & -LANES; j < end; j += LANES) {
          LongVector.fromArray(LONGS, wide, offset + j)
              .add(label)
              .min(LongVector.fromArray(LONGS, lined, j))
              .intoArray(lined, j);
        }
      } else if (label < bound) {
        for (int j = (pad + row) & -LANES; j < end; j += LANES) {
          var widened =
              (LongVector)
                  IntVector.fromArray(INTS, narrow, offset + j)
                      .convertShape(VectorOperators.I2L, LONGS, 0);
          widened
              .and(Times.NEVER)
              .add(label)
              .min(LongVector.fromArray(LONGS, lined, j))
              .intoArray(lined, j);
        }
      }
    }
    for (int j = pad + rows - 1; j < end; j++) {
      labels[heads[head + j]] = lined[j];
    }
  }
}
