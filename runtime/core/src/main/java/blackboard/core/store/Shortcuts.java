package blackboard.core.store;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Where a store last found some rows of its own pages, so that a hot row, or one that is read and
 * then written, needs no search. Each is checked before use, so rows may move without notice.
 */
final class Shortcuts {
  private static final int SLOT_BITS = 8;

  private final @Nullable Leaf[] leaves = new Leaf[1 << SLOT_BITS];
  private final int[] trees = new int[1 << SLOT_BITS];
  private final byte[] indexes = new byte[1 << SLOT_BITS];

  static int slot(int tree, long high, long row) {
    return (int) (((high + 31 * row + tree) * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
  }

  /** The leaf that holds a row at {@link #index}, if its slot knows. */
  @Nullable Leaf leaf(int slot, int tree, long high, long low, long row) {
    Leaf leaf = leaves[slot];
    int index = indexes[slot];
    return leaf != null
            && trees[slot] == tree
            && index < leaf.count
            && leaf.compare(index, high, low, row) == 0
        ? leaf
        : null;
  }

  int index(int slot) {
    return indexes[slot];
  }

  void note(int slot, int tree, Leaf leaf, int index) {
    leaves[slot] = leaf;
    trees[slot] = tree;
    indexes[slot] = (byte) index;
  }

  /** For when the store's pages stop being its own, or leave it with their rows in them. */
  void clear() {
    Arrays.fill(leaves, null);
  }
}
