package blackboard.core.store;

import blackboard.wire.codec.Output;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A frozen store as deltas of bounded size which, applied to an empty store, give it back. */
public final class Pieces implements Iterator<byte[]> {
  private final Store store;
  private final int pieceBytes;
  private final Consumer<Output> header;
  private int tree;

  /** The row of {@link #tree} that starts the next piece, or none for its first. */
  private @Nullable Row next;

  /** {@code header} writes what precedes each delta. */
  public Pieces(Store store, int pieceBytes, Consumer<Output> header) {
    this.header = header;
    this.store = store;
    this.pieceBytes = pieceBytes;
  }

  @Override
  public boolean hasNext() {
    while (tree < store.treeCount() && store.isEmpty(tree)) {
      tree++;
    }
    return tree < store.treeCount();
  }

  @Override
  public byte[] next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    // Not kept between pieces: all of a node's replicas may be in mid-checkpoint at once.
    var out = new Output((int) Math.min(pieceBytes, store.sizeBytes()) / 8 * 9);
    header.accept(out);
    int start = out.size();
    var delta = new Delta(out);
    Page.Visitor fill =
        (leaf, index) -> {
          if (out.size() - start >= pieceBytes) {
            next = leaf.toRow(index, store.cursor());
            return false;
          }
          delta.add(tree, leaf, index, store.cursor());
          return true;
        };
    while (hasNext() && store.scanInPlace(tree, next, fill)) {
      tree++;
      next = null;
    }
    return out.toArray();
  }
}
