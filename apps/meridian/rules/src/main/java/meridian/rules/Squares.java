package meridian.rules;

/** Two square matrices, of which each is the other's transpose. */
final class Squares {
  /** A cache line from each of so many rows stays in the first cache. */
  private static final int BLOCK = 256;

  private Squares() {}

  /**
   * Completes both. They have the columns after the diagonal in their first {@code own} rows, and
   * {@code one} has all the columns from {@code own} on in its other rows.
   */
  static void mirror(int[] one, int[] other, int stride, int own, int size) {
    for (int top = 0; top < own; top += BLOCK) {
      int bottom = Math.min(top + BLOCK, own);
      transpose(one, other, stride, top, bottom, top + 1, size);
      transpose(other, one, stride, top, bottom, top + 1, size);
    }
    for (int top = own; top < size; top += BLOCK) {
      int bottom = Math.min(top + BLOCK, size);
      for (int column = own; column < size; column++) {
        copyColumn(one, other, stride, top, bottom, column);
      }
    }
  }

  private static void transpose(
      int[] from, int[] to, int stride, int top, int bottom, int left, int right) {
    for (int column = left; column < right; column++) {
      copyColumn(from, to, stride, top, Math.min(bottom, column), column);
    }
  }

  private static void copyColumn(
      int[] from, int[] to, int stride, int top, int bottom, int column) {
    for (int row = top, at = top * stride + column; row < bottom; row++, at += stride) {
      to[column * stride + row] = from[at];
    }
  }
}
