package meridian.rules;

import java.util.function.IntFunction;

/**
 * A cell's times while they are recomputed, with a mark on each that changes. Its arrays may be
 * longer than the shape says.
 */
final class Worksheet {
  final Shape shape;
  final int[] edges;
  final Marks changedUp;
  final Marks changedDown;
  final Marks changedEntries;
  Times up;
  Times down;
  Times clique;

  private final IntFunction<Times> readChild;
  private final Times[] children;

  Worksheet(
      Shape shape, int[] edges, Times up, Times down, Times clique, IntFunction<Times> readChild) {
    this.shape = shape;
    this.edges = edges;
    this.up = up;
    this.down = down;
    this.clique = clique;
    this.readChild = readChild;
    children = new Times[shape.children().cells().length];
    changedUp = new Marks(shape.arcCount());
    changedDown = new Marks(shape.arcCount());
    changedEntries = new Marks(shape.cliqueSize());
  }

  Worksheet(Shape shape, Weights weights, Times clique, IntFunction<Times> readChild) {
    this(shape, weights.edges(), weights.up(), weights.down(), clique, readChild);
  }

  /** Brings the times up to date. A row is stale if one of its edges or children's entries is. */
  void eliminate(boolean[] stale, Room room) {
    if (!(isNarrow() && Dense.suits(shape, stale) && new Dense(this, room).run())) {
      new Elimination(this, stale).run();
    }
  }

  /** A child's clique, which is read only if it is needed. */
  Times child(int child) {
    if (children[child] == null) {
      children[child] = readChild.apply(child);
    }
    return children[child];
  }

  boolean isNarrow() {
    return up.isNarrow() && down.isNarrow() && clique.isNarrow();
  }

  Weights weights() {
    return new Weights(shape.cell(), edges, up, down);
  }

  /** The entries of the clique that have changed, for the parent. */
  Edit.Retimed news() {
    int[] entries = changedEntries.indexes();
    Times times = Times.never(entries.length);
    for (int i = 0; i < entries.length; i++) {
      times = times.with(i, clique.get(entries[i]));
    }
    return new Edit.Retimed(shape.cell(), changedEntries.bits(), times);
  }
}
