package blackboard.core.store;

/**
 * The leaf at which a tree was last searched. Deltas, takes and leases go through keys in order,
 * and a task comes back to its own, so the next search often ends there too.
 *
 * @param above with {@code below}: every key whose first part lies between them belongs in the leaf
 */
record Finger(Leaf leaf, long above, long below) {
  boolean covers(long high) {
    return above < high && high < below;
  }

  /**
   * Searches from a root.
   *
   * @param owns whether to replace the pages on the way with the copies of the root's owner
   */
  static Finger at(Page root, long high, long low, long row, boolean owns) {
    long above = Long.MIN_VALUE;
    long below = Long.MAX_VALUE;
    Page page = root;
    while (page instanceof Branch branch) {
      int index = branch.childIndex(high, low, row);
      if (index > 0) above = Math.max(above, branch.high(index));
      if (index + 1 < branch.count) below = Math.min(below, branch.high(index + 1));
      page = owns ? branch.ownChild(index) : branch.children[index];
    }
    return new Finger((Leaf) page, above, below);
  }
}
