package meridian.index.build;

import java.util.ArrayList;
import java.util.List;
import meridian.graph.BadInputException;
import meridian.rules.Names;

/**
 * What is set aside for a subtree before it is cut. Its root's whole name follows from this, so
 * subtrees can be built in any order, by different loaders, and again.
 *
 * @param offset how many vertices are in the subtrees before it
 * @param cellCount how many cell numbers it may use, from {@code firstCell} on
 */
record Plot(int offset, int vertexCount, int firstCell, int cellCount) {
  /** Roads take about 1.7. A region that would need more gets larger leaves. */
  private static final int CELLS_PER_FULL_LEAF = 3;

  /** A small graph can have a number for each vertex, whatever its cuts are like. */
  private static final int SPARE_CELLS = 4096;

  /** How many cell numbers a graph is given. */
  static int cellsFor(int vertexCount, CellTree.Sizes sizes) {
    long spare = Math.min(2L * vertexCount + 1, SPARE_CELLS);
    long cells = Math.max(spare, (long) CELLS_PER_FULL_LEAF * vertexCount / sizes.leaf());
    if (cells > Names.MAX_CELLS) {
      throw new BadInputException(
          "the graph has %,d vertices, which is more than its cells can name"
              .formatted(vertexCount));
    }
    return (int) cells;
  }

  int lastCell() {
    return firstCell + cellCount - 1;
  }

  /** The plots of its root's children, which have these counts of vertices. */
  List<Plot> divide(int[] counts) {
    long spare = cellCount - 1L - counts.length;
    if (spare < 0) {
      throw new BadInputException("the graph falls into more parts than its cells can name");
    }
    List<Plot> plots = new ArrayList<>();
    for (int i = 0, before = offset, first = firstCell; i < counts.length; i++) {
      int cells = 1 + (int) (spare * counts[i] / vertexCount);
      plots.add(new Plot(before, counts[i], first, cells));
      before += counts[i];
      first += cells;
    }
    return plots;
  }
}
