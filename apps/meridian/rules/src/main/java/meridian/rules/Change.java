package meridian.rules;

import blackboard.api.OpenToWriters;
import java.util.List;

/**
 * Work that waits for a cell.
 *
 * @param feed whether its traffic is measured speeds, which neither make nor lift a {@link
 *     Closure}; for members, whether they have passed their {@link Gates gate}
 * @param carried whether its traffic comes from the map before, and so may add no edge
 */
public record Change(long cell, Edit edit, boolean feed, boolean carried)
    implements OpenToWriters.Partly {
  /** More than a request can make, and fewer than a task may emit. */
  private static final int MOST_AT_ONCE = 400_000;

  public Change(long cell, Edit edit) {
    this(cell, edit, false, false);
  }

  /**
   * Whether one task can pass all these on. One that failed in front of the cells would hold up
   * other requests where no switch waits for them, so it drops what no service could have sent.
   */
  static boolean areDeliverable(List<Change> changes) {
    return changes.size() <= MOST_AT_ONCE && changes.stream().allMatch(it -> Names.isCell(it.cell));
  }

  /** The same in fewer bytes, which the rules of 0.4.0 cannot read. */
  public Change packed() {
    return edit instanceof Edit.Traffic rows
        ? new Change(cell, PackedRows.pack(rows), feed, carried)
        : this;
  }

  /** Whether it comes from outside the tree of cells. */
  boolean isWritten() {
    return edit instanceof Edit.Traffic || edit instanceof Edit.Members;
  }

  boolean isAdmitted() {
    return edit instanceof Edit.Traffic rows ? rows.isAdmitted() : feed;
  }

  /** A written change, with the mark of one that has passed its gate. */
  Change admitted() {
    return edit instanceof Edit.Traffic rows
        ? new Change(cell, rows.admitted(), feed, carried)
        : new Change(cell, edit, true, carried);
  }

  /**
   * Children go before parents. But a new edge reaches back to cells that have had their turn, so
   * what it causes waits for all other work, and then goes level by level. Otherwise each leaf
   * would have the earlier subtrees rebuilt, and their cliques would pile up at the cell above
   * them.
   */
  long priority() {
    boolean reshapes = edit instanceof Edit.Lift || edit instanceof Edit.Reshaped;
    return reshapes ? (Names.level(cell) + 1) * Names.KEY_END + cell : cell;
  }

  @Override
  public boolean isOpenToWriters() {
    return FeedForms.isTraffic(this);
  }
}
