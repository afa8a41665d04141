package blackboard.core.store;

import blackboard.wire.space.Patch;
import java.util.function.Predicate;

/**
 * Finds what turns one frozen store's tree into another's, from any row on, so that a large
 * difference can be read in pages. Any thread may use it.
 */
public final class RowChanges implements Difference.Visitor {
  private static final byte[] NO_BYTES = {};

  /** What has happened to a row, and so what its bytes are. */
  public enum Kind {
    ADDED,
    REPLACED,
    PATCHED,
    REMOVED
  }

  public record Change(Kind kind, Row row) {}

  /** Ends a comparison. The log's deltas share that code, and should not pay for asking. */
  private static final class Enough extends RuntimeException {
    Enough() {
      super(null, null, false, false);
    }
  }

  private final Store newer;
  private final RowComparison rows;
  private final RowKey from;
  private final Predicate<Change> visitor;

  private RowChanges(Store older, Store newer, RowKey from, Predicate<Change> visitor) {
    this.newer = newer;
    this.rows = new RowComparison(older.cursor(), newer.cursor());
    this.from = from;
    this.visitor = visitor;
  }

  /** Visits the changes in order while the visitor returns true, and says if it saw them all. */
  public static boolean visit(
      Store older,
      Store newer,
      int tree,
      long high,
      long low,
      long row,
      Predicate<Change> visitor) {
    if (older.isEmpty(tree)) {
      return newer.scan(tree, high, low, row, it -> visitor.test(new Change(Kind.ADDED, it)));
    }
    var from = new RowKey(tree, high, low, row);
    try {
      new Comparison(older, newer, other -> other == tree)
          .visitFrom(from, new RowChanges(older, newer, from, visitor));
      return true;
    } catch (Enough _) {
      return false;
    }
  }

  @Override
  public void added(Leaf after, int index) {
    if (isWanted(after, index)) {
      pass(Kind.ADDED, after, index, after.bytes(index, newer.cursor()));
    }
  }

  @Override
  public void removed(Leaf before, int index) {
    if (isWanted(before, index)) {
      pass(Kind.REMOVED, before, index, NO_BYTES);
    }
  }

  @Override
  public void changed(Leaf before, int beforeIndex, Leaf after, int index) {
    if (!isWanted(after, index)) {
      return;
    }
    byte[] patch = rows.patch(before, beforeIndex, after, index);
    if (patch != null && patch.length < after.length(index)) {
      if (!Patch.isEmpty(patch)) {
        pass(Kind.PATCHED, after, index, patch);
      }
    } else if (!rows.isSame(before, beforeIndex, after, index)) {
      pass(Kind.REPLACED, after, index, after.bytes(index, newer.cursor()));
    }
  }

  private boolean isWanted(Leaf leaf, int index) {
    return leaf.compare(index, from.high(), from.low(), from.row()) >= 0;
  }

  private void pass(Kind kind, Leaf leaf, int index, byte[] bytes) {
    var row = new Row(leaf.high(index), leaf.low(index), leaf.row(index), bytes);
    if (!visitor.test(new Change(kind, row))) {
      throw new Enough();
    }
  }
}
