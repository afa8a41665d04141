package blackboard.core.store;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows in which two trees differ. It passes over the pages that they share, so its cost
 * follows the size of the change and not of the trees.
 */
final class Difference {
  private Difference() {}

  /** Sees the rows that differ, in order, where they lie. Large ones differ if their arrays do. */
  interface Visitor {
    void added(Leaf after, int index);

    void removed(Leaf before, int index);

    void changed(Leaf before, int beforeIndex, Leaf after, int afterIndex);
  }

  static void between(@Nullable Page olderRoot, @Nullable Page newerRoot, Visitor visitor) {
    if (olderRoot == newerRoot) {
      return;
    }
    if (olderRoot instanceof Branch before
        && newerRoot instanceof Branch after
        && before.sharesKeysWith(after)) {
      // With the same bounds, each child can only differ from the one in its place.
      for (int i = 0; i < after.count; i++) {
        between(before.children[i], after.children[i], visitor);
      }
    } else if (olderRoot instanceof Leaf before
        && newerRoot instanceof Leaf after
        && before.hasShapeOf(after)) {
      for (int i = before.nextDifference(after, 0);
          i < before.count;
          i = before.nextDifference(after, i + 1)) {
        compareRows(before, i, after, i, visitor);
      }
    } else {
      walk(new Walk(olderRoot), new Walk(newerRoot), visitor);
    }
  }

  /** Passes over the leaves before a row. What it visits before that row means nothing. */
  static void from(
      RowKey row, @Nullable Page olderRoot, @Nullable Page newerRoot, Visitor visitor) {
    if (olderRoot != newerRoot) {
      walk(new Walk(olderRoot).skipTo(row), new Walk(newerRoot).skipTo(row), visitor);
    }
  }

  private static void walk(Walk older, Walk newer, Visitor visitor) {
    while (true) {
      if (older.leaf == null && newer.leaf == null && !align(older, newer, visitor)) {
        return;
      }
      Leaf before = older.enterLeaf();
      Leaf after = newer.enterLeaf();
      if (before != null && after != null) {
        compareLeaves(before, older, after, newer, visitor);
      } else if (before != null) {
        visitor.removed(before, older.index++);
      } else if (after != null) {
        visitor.added(after, newer.index++);
      }
      older.leaveSpentLeaf();
      newer.leaveSpentLeaf();
    }
  }

  /** Drops shared pages until the two walks part; false if both have ended. */
  private static boolean align(Walk older, Walk newer, Visitor visitor) {
    while (true) {
      Page before = older.pages.peek();
      Page after = newer.pages.peek();
      if (before == null || after == null) {
        return before != after;
      }
      if (before == after
          || (before instanceof Leaf a && after instanceof Leaf b && a.hasShapeOf(b))) {
        between(older.pages.pop(), newer.pages.pop(), visitor);
      } else if (before.height == 0 && after.height == 0) {
        return true;
      } else if (before.height >= after.height) {
        // Not one call on a choice of the two: JDK 25's compiler can then turn a walk into null.
        older.open();
      } else {
        newer.open();
      }
    }
  }

  /** Goes on until either leaf is spent. */
  private static void compareLeaves(
      Leaf before, Walk older, Leaf after, Walk newer, Visitor visitor) {
    int i = older.index;
    int j = newer.index;
    while (i < before.count && j < after.count) {
      int order = before.compare(i, after.high(j), after.low(j), after.row(j));
      if (order < 0) {
        visitor.removed(before, i++);
      } else if (order > 0) {
        visitor.added(after, j++);
      } else {
        compareRows(before, i++, after, j++, visitor);
      }
    }
    older.index = i;
    newer.index = j;
  }

  private static void compareRows(Leaf before, int i, Leaf after, int j, Visitor visitor) {
    if (!before.hasBytesOf(i, after, j)) {
      visitor.changed(before, i, after, j);
    }
  }

  /** What is left of one tree: the rest of a leaf, then whole pages from left to right. */
  private static final class Walk {
    final ArrayDeque<Page> pages = new ArrayDeque<>();
    @Nullable Leaf leaf;
    int index;

    Walk(@Nullable Page root) {
      if (root != null) {
        pages.push(root);
      }
    }

    Walk skipTo(RowKey row) {
      while (pages.peek() instanceof Branch branch) {
        open();
        for (int i = branch.childIndex(row.high(), row.low(), row.row()); i > 0; i--) {
          pages.pop();
        }
      }
      return this;
    }

    void open() {
      var branch = (Branch) pages.pop();
      for (int i = branch.count - 1; i >= 0; i--) {
        pages.push(branch.children[i]);
      }
    }

    @Nullable Leaf enterLeaf() {
      if (leaf == null) {
        while (pages.peek() instanceof Branch) {
          open();
        }
        leaf = (Leaf) pages.poll();
        index = 0;
      }
      return leaf;
    }

    void leaveSpentLeaf() {
      if (leaf != null && index == leaf.count) {
        leaf = null;
      }
    }
  }
}
