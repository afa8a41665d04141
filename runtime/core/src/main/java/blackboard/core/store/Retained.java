package blackboard.core.store;

import org.jspecify.annotations.Nullable;

/**
 * Weighs what an older state keeps alive beside a newer one. It costs what their difference does.
 */
public final class Retained implements Difference.Visitor {
  /** A row's share of its page, or a large row's header. */
  private static final int ROW_BYTES = 32;

  private long bytes;
  private @Nullable Leaf lastLeaf;

  private Retained() {}

  public static long bytes(Store older, Store newer) {
    if (!newer.isKinOf(older)) {
      return older.sizeBytes();
    }
    var retained = new Retained();
    for (int tree = 0; tree < older.treeCount(); tree++) {
      newer.differences(tree, older, retained);
    }
    return retained.bytes;
  }

  @Override
  public void added(Leaf after, int index) {}

  @Override
  public void removed(Leaf before, int index) {
    if (!Leaf.packs(before.length(index))) {
      RowVersion version = before.version(index);
      bytes += before.length(index) + ROW_BYTES + (version == null ? 0 : version.laterPatchBytes());
    }
    if (before != lastLeaf) {
      lastLeaf = before;
      for (int i = 0; i < before.count; i++) {
        bytes += ROW_BYTES + (Leaf.packs(before.length(i)) ? before.length(i) : 0);
      }
    }
  }

  @Override
  public void changed(Leaf before, int beforeIndex, Leaf after, int afterIndex) {
    removed(before, beforeIndex);
  }
}
