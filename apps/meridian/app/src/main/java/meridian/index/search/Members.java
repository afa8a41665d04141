package meridian.index.search;

import java.util.Arrays;
import java.util.stream.LongStream;
import meridian.index.CellRows;
import meridian.rules.Names;

/** Some vertices by their names, ascending, so that those of a subtree lie together. */
record Members(long[] names) {
  /** Those whose home is this cell. */
  LongStream in(CellRows rows) {
    return Arrays.stream(names, firstFrom(rows.cell), firstFrom(rows.cell + 1));
  }

  /** Whether any has its home in the subtree of one of a cell's children. */
  boolean anyUnder(CellRows rows, int child) {
    long first = child == 0 ? rows.shape.site().firstCell() : rows.childCells[child - 1] + 1;
    return firstFrom(first) < firstFrom(rows.childCells[child] + 1);
  }

  private int firstFrom(long cell) {
    int found = Arrays.binarySearch(names, Names.vertex(cell, 0));
    return found < 0 ? ~found : found;
  }
}
