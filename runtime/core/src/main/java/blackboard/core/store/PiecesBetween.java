package blackboard.core.store;

import blackboard.wire.codec.Output;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.function.Consumer;

/**
 * Deltas of bounded size that turn one frozen store into another; at least one. They have no
 * patches, so either store may be the older.
 */
public final class PiecesBetween implements Iterator<byte[]> {
  /** Stores that share no page may agree for long, and a piece must not take long. */
  private static final int MOST_STEPS = 1 << 16;

  private final Store from;
  private final Store to;
  private final int pieceBytes;
  private final Consumer<Output> header;

  /** A leaf's rows may be large, so they wait here without being copied. */
  private final ArrayDeque<Consumer<Delta>> found = new ArrayDeque<>();

  private final Finder finder = new Finder();
  private Difference.Steps steps;
  private int tree;

  /** {@code header} writes what precedes each delta. */
  public PiecesBetween(Store from, Store to, int pieceBytes, Consumer<Output> header) {
    this.from = from;
    this.to = to;
    this.pieceBytes = pieceBytes;
    this.header = header;
    steps = new Difference.Steps(from.root(0), to.root(0));
  }

  @Override
  public boolean hasNext() {
    return tree <= Math.max(from.treeCount(), to.treeCount());
  }

  @Override
  public byte[] next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    var out = new Output();
    header.accept(out);
    int start = out.size();
    var delta = new Delta(out);
    for (int i = 0; i < MOST_STEPS && hasNext() && out.size() - start < pieceBytes; i++) {
      if (!found.isEmpty()) {
        found.remove().accept(delta);
      } else if (!steps.next(finder)) {
        tree++;
        steps = new Difference.Steps(from.root(tree), to.root(tree));
      }
    }
    return out.toArray();
  }

  private final class Finder implements Difference.Visitor {
    @Override
    public void added(Leaf after, int index) {
      found.add(delta -> delta.add(tree, after, index));
    }

    @Override
    public void removed(Leaf before, int index) {
      found.add(
          delta -> delta.remove(tree, before.high(index), before.low(index), before.row(index)));
    }

    @Override
    public void changed(Leaf before, int beforeIndex, Leaf after, int afterIndex) {
      added(after, afterIndex);
    }
  }
}
