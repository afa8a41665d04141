package meridian.rules;

import blackboard.api.Vectors;
import java.util.function.IntFunction;

/**
 * A cell's times while they are recomputed, with a mark on each that changes. Its arrays may be
 * longer than the shape says.
 */
final class Worksheet {
  /** So many of a leaf's vertices go to a {@link Square}, or else its boundary alone. */
  private static final int LEAF_SQUARE = 48;

  /** A larger leaf has many sources, which would fill the square with columns of nothing. */
  private static final int MOST_LEAF_VERTICES = 512;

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
    if (shape.children().cells().length == 0) {
      eliminateLeaf(stale, room);
    } else if (!(isNarrow() && Square.suits(shape, stale) && new Square(this, room, 0).run())) {
      new Elimination(this, stale).run(0, stale.length);
    }
  }

  /**
   * Most of a leaf's vertices have three or four arcs, and a change reaches few of those. It
   * reaches most of the last ones, which have three quarters of the triangles.
   */
  private void eliminateLeaf(boolean[] stale, Room room) {
    int sparse = Math.clamp(stale.length - LEAF_SQUARE, 0, shape.own());
    var rows = new Elimination(this, stale);
    rows.run(0, sparse);
    if (rows.hasStaleFrom(sparse)
        && !(isNarrow()
            && stale.length <= MOST_LEAF_VERTICES
            && new Square(this, room, sparse).run())) {
      rows.run(sparse, stale.length);
    }
  }

  /**
   * Takes all the times anew, unless an arc is so long that a sum of two may have been mistaken for
   * {@code never}.
   */
  boolean adopt(int[] newUp, int[] newDown, int[] newClique, int never) {
    int arcs = shape.arcCount();
    if (Math.max(narrow(newUp, arcs, never), narrow(newDown, arcs, never)) >= never / 2) {
      return false;
    }
    narrow(newClique, shape.cliqueSize(), never);
    replace(up, newUp, arcs, changedUp);
    replace(down, newDown, arcs, changedDown);
    replace(clique, newClique, shape.cliqueSize(), changedEntries);
    return true;
  }

  /** Puts -1 for never, as {@link Times} has it, and returns the longest other time. */
  private static int narrow(int[] times, int count, int never) {
    int longest = 0;
    for (int i = 0; i < count; i++) {
      int time = times[i] | (never - 1 - times[i]) >> 31;
      times[i] = time;
      longest = Math.max(longest, time);
    }
    return longest;
  }

  private static void replace(Times old, int[] times, int count, Marks changed) {
    changed.add(Vectors.differences(old.narrow(), times, count));
    System.arraycopy(times, 0, old.narrow(), 0, count);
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
    Times times = PackedTimes.pack(clique.at(entries), entries, shape.real() - shape.own());
    return new Edit.Retimed(shape.cell(), changedEntries.bits(), times);
  }
}
