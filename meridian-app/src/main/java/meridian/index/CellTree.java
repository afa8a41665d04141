package meridian.index;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import meridian.cut.Piece;
import meridian.graph.BadInputException;
import meridian.rules.Names;

/**
 * A cell and its subtree, as planned before anything is built. A cell takes in a few rounds of
 * cuts, so that a change passes through few tasks on its way to the root.
 *
 * @param natives the graph's numbers of the vertices whose home it is
 */
record CellTree(long cell, long firstCell, int[] natives, List<CellTree> children) {
  /**
   * How large cells are.
   *
   * @param leaf the most vertices under a cell of level 0
   * @param growth how many times as many each level above may have
   * @param widestBoundary the most boundary vertices for which a cell makes a clique
   */
  record Sizes(int leaf, int growth, int widestBoundary) {
    static final Sizes USUAL = new Sizes(256, 8, 800);

    int level(Piece piece) {
      int level = 0;
      for (long room = leaf; piece.size() > room; room *= growth) {
        level++;
      }
      return level;
    }
  }

  static CellTree of(Piece root, Sizes sizes) {
    return new Planner(sizes).plan(root, Planner.NO_PLACE);
  }

  private static final class Planner {
    static final int NO_PLACE = -1;

    final Sizes sizes;
    final int[] placesGiven = new int[16];
    int cellCount;

    Planner(Sizes sizes) {
      this.sizes = sizes;
    }

    CellTree plan(Piece top, int sharedPlace) {
      int level = sizes.level(top);
      int place = sharedPlace == NO_PLACE ? nextPlace(level) : sharedPlace;
      IntArrayList natives = new IntArrayList();
      List<Piece> lower = new ArrayList<>();
      absorb(top, level, natives, lower);
      List<CellTree> children = new ArrayList<>();
      for (Piece piece : lower) {
        children.add(plan(piece, level <= Names.LOCAL_LEVEL ? place : NO_PLACE));
      }
      if (natives.size() > Names.MAX_NATIVES || cellCount == Names.MAX_CELLS) {
        throw new BadInputException(
            "the graph is too large for its cuts, one of which has "
                + natives.size()
                + " vertices");
      }
      long cell = Names.cell(cellCount++, place, level);
      long firstCell = children.isEmpty() ? cell : children.getFirst().firstCell();
      return new CellTree(cell, firstCell, natives.toArray(), children);
    }

    void absorb(Piece piece, int level, IntArrayList natives, List<Piece> lower) {
      natives.add(piece.vertices());
      for (Piece child : piece.children()) {
        if (sizes.level(child) == level) {
          absorb(child, level, natives, lower);
        } else {
          lower.add(child);
        }
      }
    }

    /**
     * Counts with the bits reversed, so that any run of neighbours in one stage, such as the
     * districts of a busy city, lies evenly over the partitions.
     */
    int nextPlace(int level) {
      int count = placesGiven[Math.max(level, Names.LOCAL_LEVEL)]++;
      return Integer.reverse(count) >>> (Integer.SIZE - Names.PLACE_BITS);
    }
  }
}
