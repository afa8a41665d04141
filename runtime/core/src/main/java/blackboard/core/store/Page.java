package blackboard.core.store;

import org.jspecify.annotations.Nullable;

/**
 * A node of a B+ tree. Only the store that owns a page changes it; any other copies it first, so a
 * page that two stores share never changes.
 */
abstract sealed class Page extends PageKeys permits Leaf, Branch {
  static final int MAX_ENTRIES = 32;

  /** 0 for a leaf. */
  final int height;

  Page(Generation owner, int height) {
    super(owner);
    this.height = height;
  }

  /** A page with another's keys from an index on. */
  Page(Generation owner, Page other, int from) {
    super(owner, other, from);
    this.height = other.height;
  }

  /** Sees rows where they lie, in order. */
  interface Visitor {
    /** Returns whether to go on. */
    boolean visit(Leaf leaf, int index);
  }

  /** This page if a generation owns it, or else a copy that it owns and that replaces this one. */
  final Page ownedBy(Generation changing) {
    if (owner == changing) {
      return this;
    }
    changing.drop(owner.number, ownBytes());
    return copy(changing);
  }

  abstract Page copy(Generation changing);

  /** The heap that it takes, but for the arrays that a copy would share. */
  abstract long ownBytes();

  /** Shows all that it keeps but its children and its large rows. */
  void visitParts(Parts parts) {
    parts.visit(this, owner.number, ownBytes());
    visitKeys(parts);
  }

  /** Shows all that it keeps, with its children and its large rows. */
  abstract void visitAll(Parts parts);

  /** Stores a row in this owned page, and returns its new right sibling if it had to split. */
  abstract @Nullable Page put(
      long high, long low, long row, byte[] array, int offset, int length, Change change);

  /** Removes a row that is known to be under this owned page. */
  abstract void remove(long high, long low, long row, Change change);

  /** Visits the rows from a key on; false if the visitor ended the scan. */
  abstract boolean scan(long high, long low, long row, Visitor visitor);

  /** The same from a key down. */
  abstract boolean scanBack(long high, long low, long row, Visitor visitor);

  /**
   * Adds the entries of the next page to this new one. A store that owns that page must have
   * dropped it.
   *
   * @param index of that page in its parent
   */
  abstract void append(Page next, Branch parent, int index);

  /**
   * Where an overfull page splits. Rows that arrive in order leave nearly full pages behind them.
   * The newest takes its neighbour along, or each of a falling series would get a page of its own.
   */
  final int splitIndex(int inserted) {
    return inserted == count - 1 ? inserted - 1 : count / 2;
  }

  /** What one change did to a tree's totals. */
  static final class Change {
    int rows;
    int bytes;
  }
}
