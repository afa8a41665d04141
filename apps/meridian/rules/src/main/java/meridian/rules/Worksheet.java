package meridian.rules;

import blackboard.api.Vectors;
import java.util.function.IntFunction;

/**
 * A cell's times while they are recomputed, with a mark on each that changes. Its arrays may be
 * longer than the shape says.
 */
final class Worksheet {
  final Shape shape;
  final int[] edges;
  Marks changedUp;
  Marks changedDown;
  Marks changedEntries;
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
    if (!(isNarrow() && eliminatesWhole(stale, room))) {
      new Elimination(this, stale).run();
    }
  }

  private boolean eliminatesWhole(boolean[] stale, Room room) {
    return Triangles.suits(shape)
        ? new Triangles(this, room).run()
        : Dense.suits(shape, stale) && new Dense(this, room).run();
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
    changedUp = replace(up, newUp, arcs);
    changedDown = replace(down, newDown, arcs);
    changedEntries = replace(clique, newClique, shape.cliqueSize());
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

  private static Marks replace(Times old, int[] times, int count) {
    var changed = new Marks(Vectors.differences(old.narrow(), times, count));
    System.arraycopy(times, 0, old.narrow(), 0, count);
    return changed;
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
    return new Edit.Retimed(shape.cell(), changedEntries.bits(), clique.at(entries));
  }
}
