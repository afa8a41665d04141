package blackboard.core.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Finds how two stores differ. Their pages show the rows that were put or removed, and the journal
 * between them shows those that were patched where they lie.
 */
final class Comparison {
  private final Store older;
  private final Store newer;

  /** In order. */
  private final List<RowKey> patched = new ArrayList<>();

  private int visitedCount;

  /** Prepares to visit some trees, each of them once and in their order. */
  Comparison(Store older, Store newer, IntPredicate trees) {
    this.older = older;
    this.newer = newer;
    Consumer<RowKey> add =
        key -> {
          if (trees.test(key.tree())) {
            patched.add(key);
          }
        };
    older.cursor().forEachPatched(newer.cursor().positionIn(older.cursor().journal), add);
    newer.cursor().forEachPatched(older.cursor().positionIn(newer.cursor().journal), add);
    patched.sort(null);
  }

  /**
   * Visits a tree's differences in order. A large row may be visited as changed though it is not.
   */
  void visit(int tree, Difference.Visitor visitor) {
    if (visitedCount == patched.size() || patched.get(visitedCount).tree() != tree) {
      Difference.between(older.root(tree), newer.root(tree), visitor);
      return;
    }
    Difference.between(older.root(tree), newer.root(tree), new WithPatched(tree, visitor));
    visitPatchedBefore(
        new RowKey(tree + 1, Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE), visitor);
  }

  /** Visits one tree's differences from a row on, and perhaps some false ones before that row. */
  void visitFrom(RowKey from, Difference.Visitor visitor) {
    int tree = from.tree();
    patched.removeIf(key -> key.compareTo(from) < 0);
    Difference.from(
        from,
        older.root(tree),
        newer.root(tree),
        patched.isEmpty() ? visitor : new WithPatched(tree, visitor));
    visitPatchedBefore(
        new RowKey(tree + 1, Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE), visitor);
  }

  private void visitPatchedBefore(RowKey bound, Difference.Visitor visitor) {
    while (visitedCount < patched.size() && patched.get(visitedCount).compareTo(bound) <= 0) {
      RowKey key = patched.get(visitedCount++);
      // Several rows may have had one key, and a visitor may make the one at the bound shared.
      if (!key.equals(bound)
          && (visitedCount == patched.size() || !patched.get(visitedCount).equals(key))) {
        visitIfShared(key, visitor);
      }
    }
  }

  private void visitIfShared(RowKey key, Difference.Visitor visitor) {
    Leaf after = newer.leaf(key);
    Leaf before = older.root(key.tree()) == newer.root(key.tree()) ? after : older.leaf(key);
    if (before == null || after == null) {
      return;
    }
    int j = after.find(key);
    int i = before == after ? j : before.find(key);
    if (i >= 0 && j >= 0 && after.sharesLarge(j, before, i)) {
      visitor.changed(before, i, after, j);
    }
  }

  /** Lets the patched rows in at their places among the others. */
  private final class WithPatched implements Difference.Visitor {
    private final int tree;
    private final Difference.Visitor visitor;

    WithPatched(int tree, Difference.Visitor visitor) {
      this.tree = tree;
      this.visitor = visitor;
    }

    @Override
    public void added(Leaf after, int index) {
      visitPatchedBefore(new RowKey(tree, after, index), visitor);
      visitor.added(after, index);
    }

    @Override
    public void removed(Leaf before, int index) {
      visitPatchedBefore(new RowKey(tree, before, index), visitor);
      visitor.removed(before, index);
    }

    @Override
    public void changed(Leaf before, int beforeIndex, Leaf after, int afterIndex) {
      visitPatchedBefore(new RowKey(tree, after, afterIndex), visitor);
      visitor.changed(before, beforeIndex, after, afterIndex);
    }
  }
}
