package blackboard.core.store;

import org.jspecify.annotations.Nullable;

/**
 * A node of a B+ tree whose keys are three longs. Only the store that owns a page changes it; any
 * other copies it first, so a page that two stores share never changes.
 */
abstract sealed class Page permits Leaf, Branch {
  static final int MOST_ENTRIES = 32;
  static final int KEY_LONGS = 3;

  final Object owner;

  /** 0 for a leaf. */
  final int height;

  long[] keys;
  int count;

  Page(Object owner, int height, long[] keys, int count) {
    this.owner = owner;
    this.height = height;
    this.keys = keys;
    this.count = count;
  }

  /** This page if {@code store} owns it, or else a copy that it does. */
  abstract Page ownedBy(Object store);

  /** Stores a row in this owned page, and returns its new right sibling if it had to split. */
  abstract @Nullable Page put(long high, long low, long row, byte[] bytes, Change change);

  /** Removes a row that is known to be under this owned page. */
  abstract void remove(long high, long low, long row, Change change);

  /** Visits the rows from a key on; false if the visitor ended the scan. */
  abstract boolean scan(long high, long low, long row, Store.Visitor visitor);

  /** The index of a key, or the complement of the index where it would go. */
  final int find(int from, long high, long low, long row) {
    // The first part of the key mostly decides. It is searched for with no branch on the data,
    // since half of such branches would be mispredicted.
    for (int left = count - from; left > 1; ) {
      int half = left >>> 1;
      from += half & isLess(keys[(from + half - 1) * KEY_LONGS], high);
      left -= half;
    }
    if (from == count) {
      return ~from;
    }
    int order = compare(from, high, low, row);
    if (order >= 0) {
      return order == 0 ? from : ~from;
    }
    return findFully(from + 1, high, low, row);
  }

  /** All ones if {@code a < b}, and otherwise zero. */
  private static int isLess(long a, long b) {
    long difference = a - b;
    return (int) ((difference ^ ((a ^ b) & (difference ^ a))) >> (Long.SIZE - 1));
  }

  private int findFully(int from, long high, long low, long row) {
    int to = count - 1;
    while (from <= to) {
      int middle = (from + to) >>> 1;
      int order = compare(middle, high, low, row);
      if (order < 0) {
        from = middle + 1;
      } else if (order > 0) {
        to = middle - 1;
      } else {
        return middle;
      }
    }
    return ~from;
  }

  final int compare(int index, long high, long low, long row) {
    int at = index * KEY_LONGS;
    if (keys[at] != high) {
      return keys[at] < high ? -1 : 1;
    }
    if (keys[at + 1] != low) {
      return keys[at + 1] < low ? -1 : 1;
    }
    return Long.compare(keys[at + 2], row);
  }

  final long high(int index) {
    return keys[index * KEY_LONGS];
  }

  final long low(int index) {
    return keys[index * KEY_LONGS + 1];
  }

  final long row(int index) {
    return keys[index * KEY_LONGS + 2];
  }

  /** Opens a place for a key in an array that has room. The caller counts it. */
  final void insertKey(int index, long high, long low, long row) {
    int at = index * KEY_LONGS;
    System.arraycopy(keys, at, keys, at + KEY_LONGS, (count - index) * KEY_LONGS);
    keys[at] = high;
    keys[at + 1] = low;
    keys[at + 2] = row;
  }

  final void removeKey(int index) {
    int at = index * KEY_LONGS;
    System.arraycopy(keys, at + KEY_LONGS, keys, at, (count - index - 1) * KEY_LONGS);
  }

  /** Where an overfull page splits. Rows that arrive in order leave full pages behind them. */
  final int splitIndex(int inserted) {
    return inserted == count - 1 ? inserted : count / 2;
  }

  /** What one change did to a tree's totals. */
  static final class Change {
    int rows;
    int bytes;
  }
}
