package blackboard.core.store;

/** Where a row lies in a store. */
record RowKey(int tree, long high, long low, long row) implements Comparable<RowKey> {
  RowKey(int tree, Leaf leaf, int index) {
    this(tree, leaf.high(index), leaf.low(index), leaf.row(index));
  }

  @Override
  public int compareTo(RowKey other) {
    if (tree != other.tree) {
      return Integer.compare(tree, other.tree);
    }
    if (high != other.high) {
      return Long.compare(high, other.high);
    }
    return low != other.low ? Long.compare(low, other.low) : Long.compare(row, other.row);
  }
}
