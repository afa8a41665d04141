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
    weigh(before, ROW_BYTES);
  }

  /** A leaf that has only gained rows was copied too. One that lies further on may be shared. */
  @Override
  public void comparing(Leaf before, Leaf after) {
    int last = after.count - 1;
    if (before != after
        && before.compare(0, after.high(last), after.low(last), after.row(last)) <= 0) {
      weigh(before, Store.ROW_OVERHEAD_BYTES);
    }
  }

  private void weigh(Leaf leaf, int rowBytes) {
    if (leaf != lastLeaf) {
      lastLeaf = leaf;
      for (int i = 0; i < leaf.count; i++) {
        bytes += rowBytes + (Leaf.packs(leaf.length(i)) ? leaf.length(i) : 0);
      }
    }
  }

  @Override
  public void changed(Leaf before, int beforeIndex, Leaf after, int afterIndex) {
    removed(before, beforeIndex);
  }
}
