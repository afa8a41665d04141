package meridian.index;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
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

  /** Plans cells that all have place 0, until {@link Dealer} spreads them. */
  static CellTree of(Piece root, Sizes sizes) {
    return new Planner(sizes).plan(root);
  }

  /** Takes its first cell from its children. */
  static CellTree of(long cell, int[] natives, List<CellTree> children) {
    long firstCell = children.isEmpty() ? cell : children.getFirst().firstCell();
    return new CellTree(cell, firstCell, natives, children);
  }

  /** The same tree, with this added to the number of each cell. */
  CellTree numberedFrom(int first) {
    return of(
        cell + Names.cell(first, 0),
        natives,
        children.stream().map(child -> child.numberedFrom(first)).toList());
  }

  /** All the cells of the subtree. */
  long[] cells() {
    return LongStream.concat(
            children.stream().flatMapToLong(child -> LongStream.of(child.cells())),
            LongStream.of(cell))
        .toArray();
  }

  private static final class Planner {
    final Sizes sizes;
    int cellCount;

    Planner(Sizes sizes) {
      this.sizes = sizes;
    }

    CellTree plan(Piece top) {
      int level = sizes.level(top);
      IntArrayList natives = new IntArrayList();
      List<Piece> lower = new ArrayList<>();
      absorb(top, level, natives, lower);
      List<CellTree> children = new ArrayList<>();
      for (Piece piece : lower) {
        children.add(plan(piece));
      }
      if (natives.size() > Names.MAX_NATIVES || cellCount == Names.MAX_CELLS) {
        throw new BadInputException(
            "the graph is too large for its cuts, one of which has "
                + natives.size()
                + " vertices");
      }
      return of(Names.cell(cellCount++, level), natives.toArray(), children);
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
  }
}
