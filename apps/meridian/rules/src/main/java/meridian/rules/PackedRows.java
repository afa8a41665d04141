package meridian.rules;

import java.util.Arrays;

/**
 * A short form of {@link Edit.Traffic}, with 8 bytes a row in place of 20. A row is logged up to
 * four times on its way, so a dump waits for the disk (journal/dumps.md).
 *
 * <p>The names in one cell have few different prefixes. This form lists those in {@code from}, has
 * one long for each row in {@code to}, and only {@link Edit.Traffic#PACKED} in {@code weights}.
 *
 * <pre>
 * row | tail: prefix's index: 8 bits, rest: 8 | head: the same | weight: 32 |
 * </pre>
 */
final class PackedRows {
  private static final int LEAST_ROWS = 4;
  private static final int MOST_PREFIXES = 64;

  private final long[] prefixes = new long[MOST_PREFIXES];
  private int prefixCount;

  private PackedRows() {}

  /** The same rows, in the short form if that suits them. */
  static Edit.Traffic pack(Edit.Traffic plain) {
    return plain.weights().length < LEAST_ROWS ? plain : new PackedRows().tryToPack(plain);
  }

  private Edit.Traffic tryToPack(Edit.Traffic plain) {
    long[] rows = new long[plain.weights().length];
    if (plain.from().length != rows.length || plain.to().length != rows.length) {
      // Such rows must fail at their cell, and not hold up a whole door.
      return plain;
    }
    for (int i = 0; i < rows.length; i++) {
      long tail = shorten(plain.from()[i]);
      long head = shorten(plain.to()[i]);
      if (tail < 0 || head < 0) {
        return plain;
      }
      rows[i] = tail << 48 | head << 32 | Integer.toUnsignedLong(plain.weights()[i]);
    }
    return prefixCount > rows.length
        ? plain
        : new Edit.Traffic(
            Arrays.copyOf(prefixes, prefixCount), rows, new int[] {Edit.Traffic.PACKED});
  }

  /** Negative if there are too many prefixes. */
  private long shorten(long name) {
    long prefix = name & ~0xff;
    int index = 0;
    while (index < prefixCount && prefixes[index] != prefix) {
      index++;
    }
    if (index == MOST_PREFIXES) {
      return -1;
    }
    prefixes[index] = prefix;
    prefixCount = Math.max(prefixCount, index + 1);
    return (long) index << 8 | (name & 0xff);
  }

  static boolean canUnpack(Edit.Traffic either) {
    return !isPacked(either)
        || Arrays.stream(either.to())
            .allMatch(row -> Math.max(row >>> 56, row >>> 40 & 0xff) < either.from().length);
  }

  private static boolean isPacked(Edit.Traffic either) {
    return either.weights().length == 1 && either.weights()[0] == Edit.Traffic.PACKED;
  }

  /** The plain form of rows in either form. */
  static Edit.Traffic unpack(Edit.Traffic either) {
    if (!isPacked(either)) {
      return either;
    }
    long[] rows = either.to();
    var plain =
        new Edit.Traffic(new long[rows.length], new long[rows.length], new int[rows.length]);
    for (int i = 0; i < rows.length; i++) {
      plain.from()[i] = name(either.from(), rows[i] >>> 48);
      plain.to()[i] = name(either.from(), rows[i] >>> 32);
      plain.weights()[i] = (int) rows[i];
    }
    return plain;
  }

  private static long name(long[] prefixes, long bits) {
    return prefixes[(int) (bits >>> 8 & 0xff)] | (bits & 0xff);
  }
}
