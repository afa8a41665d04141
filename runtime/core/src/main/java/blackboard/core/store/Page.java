package blackboard.core.store;

import org.jspecify.annotations.Nullable;

/**
 * A node of a B+ tree. Only the store that owns a page changes it; any other copies it first, so a
 * page that two stores share never changes.
 */
abstract sealed class Page extends PageKeys permits Leaf, Branch {
  static final int MAX_ENTRIES = 32;

  final Object owner;

  /** 0 for a leaf. */
  final int height;

  Page(Object owner, int height) {
    this.owner = owner;
    this.height = height;
  }

  /** A page with another's keys from an index on. */
  Page(Object owner, Page other, int from) {
    super(other, from);
    this.owner = owner;
    this.height = other.height;
  }

  /** Sees rows where they lie, in order. */
  interface Visitor {
    /** Returns whether to go on. */
    boolean visit(Leaf leaf, int index);
  }

  /** This page if {@code store} owns it, or else a copy that it does. */
  abstract Page ownedBy(Object store);

  /** Stores a row in this owned page, and returns its new right sibling if it had to split. */
  abstract @Nullable Page put(
      long high, long low, long row, byte[] array, int offset, int length, Change change);

  /** Removes a row that is known to be under this owned page. */
  abstract void remove(long high, long low, long row, Change change);

  /** Visits the rows from a key on; false if the visitor ended the scan. */
  abstract boolean scan(long high, long low, long row, Visitor visitor);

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

    /** Unlike the others, this adds up over all changes. */
    long copiedPages;
  }
}
