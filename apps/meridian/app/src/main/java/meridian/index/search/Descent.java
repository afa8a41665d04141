package meridian.index.search;

import java.util.stream.IntStream;
import meridian.index.CellRows;
import meridian.index.Nodes;
import meridian.index.Tables;
import meridian.index.Zones;
import meridian.rules.Names;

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
      Spread spread = Spread.of(tables, place, forward, most, room, new Scratch());
      begin(spread, forward, new Members(new long[] {Names.vertex(place.cell(), 0)}), visitor);
    }
  }

  void fromSet(long source, Visitor visitor) {
    try (SearchRoom.Loan room = SearchRoom.OF_PROCESS.lend(true)) {
      long root = nodes.catalog().root();
      Spread spread = Spread.fromSet(tables, source, root, zones.costBound(bound), room);
      begin(spread, true, new Members(new long[0]), visitor);
    }
  }

  /** The same from vertices that have no source of their own. */
  void fromAny(Members starts, Visitor visitor) {
    try (SearchRoom.Loan room = SearchRoom.OF_PROCESS.lend(true)) {
      begin(new JointClimb(tables, nodes.catalog().root(), starts, room), true, starts, visitor);
    }
  }

  private void begin(Upward upward, boolean forward, Members places, Visitor visitor) {
    CellRows root = tables.cell(nodes.catalog().root());
    descend(SettledCell.root(root, upward, forward, new Scratch()), places, visitor);
  }

  private void descend(SettledCell cell, Members places, Visitor visitor) {
    visitor.visit(cell);
    long[] children = cell.rows.childCells;
    for (int child = 0; child < children.length; child++) {
      if (visitor.enters(cell, child, isNear(cell, child, places))) {
        if (tables.cellAtHand(children[child]) == null) {
          tables.prefetchCells(wantedChildren(cell, child, places, visitor));
        }
        descend(cell.enter(child, tables.cell(children[child])), places, visitor);
      }
    }
  }

  /** Those from one on that the visitor would enter now. */
  private long[] wantedChildren(SettledCell cell, int first, Members places, Visitor visitor) {
    return IntStream.range(first, cell.rows.childCells.length)
        .filter(child -> visitor.enters(cell, child, isNear(cell, child, places)))
        .mapToLong(child -> cell.rows.childCells[child])
        .toArray();
  }

  /** A place's own cell is near even if its ancestors' boundaries are not. */
  private boolean isNear(SettledCell cell, int child, Members places) {
    boolean isNear = places.anyUnder(cell.rows, child);
    for (int i = 0; i < cell.rows.shape.children().size(child) && !isNear; i++) {
      isNear = zones.time(cell.costs[cell.onBoundary(child, i)]) < bound;
    }
    return isNear;
  }
}
