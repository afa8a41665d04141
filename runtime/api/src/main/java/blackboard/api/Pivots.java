package blackboard.api;

/**
 * The work of {@link Vectors#minPlusEliminate}. Pivots go in {@link Panel}s of four. In a matrix
 * that outgrows the cache, several panels pass over one strip of columns before any goes on.
 */
final class Pivots {
  private static final int MOST_CACHED_SIZE = 256;
  private static final int PANELS_AT_ONCE = 8;
  private static final int PLAIN_ROWS_AT_ONCE = 32;

  private Pivots() {}

  static void eliminateInRegisters(int[] matrix, int size, int pivots) {
    Panel[] panels = new Panel[size <= MOST_CACHED_SIZE ? 1 : PANELS_AT_ONCE];
    for (int i = 0; i < panels.length; i++) {
      panels[i] = new Panel(matrix, size);
    }
    for (int first = 0; first < pivots; ) {
      // Later panels depend on their own columns, so those come first.
      int near = panels.length == 1 ? size : Math.min(size, first + panels.length * Panel.PIVOTS);
      int count = 0;
      for (; count < panels.length && first < pivots; count++, first += Panel.PIVOTS) {
        panels[count].begin(first, pivots - 1);
        panels[count].apply(first + 1, near);
      }
      for (int column = near; column < size; column += Panel.STRIP) {
        for (int i = 0; i < count; i++) {
          panels[i].apply(column, Math.min(size, column + Panel.STRIP));
        }
      }
    }
  }

  /**
   * Some rows at a time become arrays of their own, and each pivot's row is copied once for all.
   */
  static void eliminatePlainly(int[] matrix, int size, int pivots) {
    int[][] rows = new int[Math.min(PLAIN_ROWS_AT_ONCE, size)][size];
    int[] copy = new int[size];
    for (int first = 0; first < size; first += rows.length) {
      int count = Math.min(rows.length, size - first);
      for (int i = 0; i < count; i++) {
        System.arraycopy(matrix, (first + i) * size, rows[i], 0, size);
      }
      for (int k = 0; k < Math.min(pivots, first + count); k++) {
        if (k < first) {
          System.arraycopy(matrix, k * size + k, copy, k, size - k);
        }
        for (int i = Math.max(0, k + 1 - first); i < count; i++) {
          lower(rows[i], k, k < first ? copy : rows[k - first]);
        }
      }
      for (int i = 0; i < count; i++) {
        System.arraycopy(rows[i], 0, matrix, (first + i) * size, size);
      }
    }
  }

  /** The compiler makes vectors of a loop only if all its arrays have the same index. */
  private static void lower(int[] row, int k, int[] pivot) {
    int addend = row[k];
    if (addend != Integer.MAX_VALUE) {
      for (int j = k + 1; j < row.length; j++) {
        row[j] = Math.min(row[j] - addend, pivot[j]) + addend;
      }
    }
  }
}
