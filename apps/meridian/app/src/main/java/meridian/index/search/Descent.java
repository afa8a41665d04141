package meridian.index.search;

import java.util.stream.IntStream;
import meridian.index.CellRows;
import meridian.index.Nodes;
import meridian.index.Tables;
import meridian.index.Zones;
import meridian.rules.Shape;

/**
 * Carries the costs of one place down the tree, to the cells that a visitor wants. The start of a
 * best route is a best route too, so no time within a subtree is less than all of those on its
 * boundary, even where zones make the best route a slower one.
 */
public final class Descent {
  /** Sees each cell before its children, and all of one subtree before the next. */
  public interface Visitor {
    void visit(SettledCell cell);

    /** {@code isNear} is false if no time in the child's subtree is below the bound. */
    boolean enters(SettledCell parent, int child, boolean isNear);
  }

  private final Nodes nodes;
  private final Tables tables;
  private final Zones zones;
  private final long bound;

  /** Costs whose times are not below the bound may come out too high. */
  public Descent(Nodes nodes, long bound) {
    this.nodes = nodes;
    this.tables = nodes.tables();
    this.zones = new Zones(nodes);
    this.bound = bound;
  }

  /** Follows the routes from a place if {@code forward}, and otherwise those to it. */
  public void around(Terminal place, boolean forward, Visitor visitor) {
    try (SearchRoom.Loan room = SearchRoom.OF_PROCESS.lend(true)) {
      long most = zones.costBound(bound);
      begin(Spread.of(tables, place, forward, most, room, new Scratch()), place.cell(), visitor);
    }
  }

  void fromSet(long source, Visitor visitor) {
    try (SearchRoom.Loan room = SearchRoom.OF_PROCESS.lend(true)) {
      long root = nodes.catalog().root();
      begin(Spread.fromSet(tables, source, root, zones.costBound(bound), room), root, visitor);
    }
  }

  private void begin(Spread spread, long placeCell, Visitor visitor) {
    CellRows root = tables.cell(nodes.catalog().root());
    descend(SettledCell.root(root, spread, new Scratch()), placeCell, visitor);
  }

  private void descend(SettledCell cell, long placeCell, Visitor visitor) {
    visitor.visit(cell);
    long[] children = cell.rows.childCells;
    for (int child = 0; child < children.length; child++) {
      if (visitor.enters(cell, child, isNear(cell, child, placeCell))) {
        if (tables.cellAtHand(children[child]) == null) {
          tables.prefetchCells(wantedChildren(cell, child, placeCell, visitor));
        }
        descend(cell.enter(child, tables.cell(children[child])), placeCell, visitor);
      }
    }
  }

  /** Those from one on that the visitor would enter now. */
  private long[] wantedChildren(SettledCell cell, int first, long placeCell, Visitor visitor) {
    return IntStream.range(first, cell.rows.childCells.length)
        .filter(child -> visitor.enters(cell, child, isNear(cell, child, placeCell)))
        .mapToLong(child -> cell.rows.childCells[child])
        .toArray();
  }

  /** The place's own cell is near even if its ancestors' boundaries are not. */
  private boolean isNear(SettledCell cell, int child, long placeCell) {
    Shape shape = cell.rows.shape;
    long[] children = cell.rows.childCells;
    long firstCell = child == 0 ? shape.site().firstCell() : children[child - 1] + 1;
    boolean isNear = placeCell >= firstCell && placeCell <= children[child];
    for (int i = 0; i < shape.children().size(child) && !isNear; i++) {
      isNear = zones.time(cell.costs[cell.onBoundary(child, i)]) < bound;
    }
    return isNear;
  }
}
