package meridian.index.build;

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
 * @param natives the numbers of the vertices whose home it is, in the excerpt that was cut
 */
public record CellTree(long cell, int[] natives, List<CellTree> children) {
  /**
   * How large cells are.
   *
   * @param leaf the most vertices under a cell of level 0
   * @param growth how many times as many each level above may have, but for the top ones
   * @param widestBoundary the most boundary vertices for which a cell makes a clique
   */
  public record Sizes(int leaf, int growth, int widestBoundary) {
    public static final Sizes USUAL = new Sizes(256, 8, 800);

    /** A subtree up to this level is cut and built whole, in the heap. */
    static final int REGION_LEVEL = 4;

    /** A cell has about this share of the vertices that its level allows. */
    private static final double USUAL_FILL = 0.65;

    public int level(long vertices) {
      int level = 0;
      while (vertices > room(level)) {
        level++;
      }
      return level;
    }

    /** The most vertices under a cell. */
    long room(int level) {
      return level == 0 ? leaf : room(level - 1) * growthTo(level);
    }

    /** About how many are under a cell of a graph. The top's cuts are near the middle. */
    public double usualVertices(int level, int allVertices) {
      if (level <= REGION_LEVEL) {
        return USUAL_FILL * room(level);
      }
      double vertices = Math.max(1, allVertices);
      while (vertices > room(level)) {
        vertices /= 2;
      }
      return vertices;
    }

    /** The widest cuts get a cell each, or their cells would be too much for one task, and open. */
    private int growthTo(int level) {
      return level <= REGION_LEVEL + 1
          ? growth
          : Math.min(growth, level == REGION_LEVEL + 2 ? 3 : 2);
    }

    /** The top of a large graph is worth longer tasks, since all far lookups cross it. */
    int widestTopBoundary(int allVertices) {
      return allVertices > room(REGION_LEVEL + 2) ? widestBoundary * 9 / 4 : widestBoundary;
    }

    public int blockSize() {
      return (int) Math.max(3, room(REGION_LEVEL) / 256);
    }
  }

  /**
   * Plans cells that all have place 0, until {@link Dealer} spreads them. They take the last of a
   * plot's numbers, so that the root's is known beforehand.
   */
  static CellTree of(Piece root, Sizes sizes, Plot plot) {
    var planner = new Planner(sizes);
    CellTree tree = planner.plan(root);
    if (planner.cellCount > plot.cellCount()) {
      return of(root, new Sizes(2 * sizes.leaf(), sizes.growth(), sizes.widestBoundary()), plot);
    }
    return tree.numberedFrom(plot.lastCell() + 1 - planner.cellCount);
  }

  /** Refuses a cell whose vertices could not all be named. */
  static void requireNames(int natives) {
    if (natives > Names.MAX_NATIVES) {
      throw new BadInputException(
          "the graph is too large for its cuts, one of which has " + natives + " vertices");
    }
  }

  private CellTree numberedFrom(int first) {
    return new CellTree(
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

  int vertexCount() {
    return natives.length + children.stream().mapToInt(CellTree::vertexCount).sum();
  }

  private static final class Planner {
    final Sizes sizes;
    int cellCount;

    Planner(Sizes sizes) {
      this.sizes = sizes;
    }

    CellTree plan(Piece top) {
      int level = sizes.level(top.size());
      IntArrayList natives = new IntArrayList();
      List<Piece> lower = new ArrayList<>();
      absorb(top, level, natives, lower);
      List<CellTree> children = new ArrayList<>();
      for (Piece piece : lower) {
        children.add(plan(piece));
      }
      return new CellTree(Names.cell(cellCount++, level), natives.toArray(), children);
    }

    void absorb(Piece piece, int level, IntArrayList natives, List<Piece> lower) {
      natives.add(piece.vertices());
      for (Piece child : piece.children()) {
        if (sizes.level(child.size()) == level) {
          absorb(child, level, natives, lower);
        } else {
          lower.add(child);
        }
      }
    }
  }
}
