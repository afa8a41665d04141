package blackboard.core.store;

import blackboard.wire.codec.Output;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A frozen store as deltas of bounded size which, applied to an empty store, give it back. */
public final class Pieces implements Iterator<byte[]> {
  private static final byte[] NO_BYTES = {};

  private final Store store;
  private final int pieceBytes;
  private final Consumer<Output> header;
  private int tree;

  /** The key in {@link #tree} at which the next piece starts, or none for its first. */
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
    var finished = new ArrayList<byte[]>(1);
    Page.Visitor fill =
        (leaf, index) -> {
          if (!finished.isEmpty() || out.size() - start >= pieceBytes) {
            next = new Row(leaf.high(index), leaf.low(index), leaf.row(index), NO_BYTES);
            return false;
          }
          if (leaf.length(index) >= pieceBytes - (out.size() - start)) {
            finished.add(delta.finishWith(tree, leaf, index, store.cursor()));
          } else {
            delta.add(tree, leaf, index, store.cursor());
          }
          return true;
        };
    while (hasNext() && store.scanInPlace(tree, next, fill)) {
      tree++;
      next = null;
    }
    return finished.isEmpty() ? out.toArray() : finished.getFirst();
  }
}
