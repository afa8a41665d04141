package meridian.rules;

import java.util.Arrays;

/**
 * A short form of the times in an {@link Edit.Retimed}, which its sender and its receiver both log.
 * Routes from two vertices soon merge, so a clique's row mostly differs from an earlier one by one
 * amount. Each time is therefore given as the error of a guess: the last time in its column, plus
 * what the time before it had gained on its own column's (journal/half-the-bytes.md).
 *
 * <p>No other {@link Times} has both arrays. Here {@code narrow} holds only the count of columns,
 * and {@code wide} the errors as zigzag varints, eight bytes to a long.
 */
final class PackedTimes {
  private static final int LEAST_TIMES = 16;
  private static final int LONGEST_VARINT = 5;

  private PackedTimes() {}

  static boolean isPacked(Times either) {
    return either.narrow().length > 0 && either.wide().length > 0;
  }

  /** The times of some entries, which ascend, in the short form if that suits them. */
  static Times pack(Times plain, int[] entries, int columns) {
    int[] times = plain.narrow();
    if (times.length < LEAST_TIMES) {
      return plain;
    }
    long[] bytes = new long[Math.ceilDiv(times.length, Long.BYTES) * LONGEST_VARINT];
    var guess = new Guess(columns);
    int size = 0;
    for (int i = 0; i < times.length; i++) {
      int error = times[i] - guess.at(entries[i]);
      guess.correct(error);
      int rest = error << 1 ^ error >> 31;
      do {
        long low = rest & 0x7f;
        rest >>>= 7;
        bytes[size >> 3] |= (rest == 0 ? low : low | 0x80) << (Byte.SIZE * (size & 7));
        size++;
      } while (rest != 0);
    }
    return new Times(new int[] {columns}, Arrays.copyOf(bytes, Math.ceilDiv(size, Long.BYTES)));
  }

  static Times unpack(Times packed, int[] entries) {
    long[] bytes = packed.wide();
    int[] times = new int[entries.length];
    var guess = new Guess(packed.narrow()[0]);
    int at = 0;
    for (int i = 0; i < times.length; i++) {
      int zigzag = 0;
      int shift = 0;
      byte next;
      do {
        next = (byte) (bytes[at >> 3] >>> (Byte.SIZE * (at & 7)));
        zigzag |= (next & 0x7f) << shift;
        shift += 7;
        at++;
      } while (next < 0);
      int error = zigzag >>> 1 ^ -(zigzag & 1);
      times[i] = guess.at(entries[i]) + error;
      guess.correct(error);
    }
    return Times.of(times);
  }

  /** Its sums may wrap around. */
  private static final class Guess {
    private final int[] lastByColumn;
    private int column;
    private int gain;

    Guess(int columns) {
      lastByColumn = new int[columns];
    }

    int at(int entry) {
      column = entry % lastByColumn.length;
      return lastByColumn[column] + gain;
    }

    void correct(int error) {
      gain += error;
      lastByColumn[column] += gain;
    }
  }
}
