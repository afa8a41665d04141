package meridian.rules;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;

/**
 * Recomputes the times of a cell's stale rows, lowest first: left-looking supernodal elimination,
 * with min and plus where a sparse matrix solver has plus and times. A row is one vertex's arcs to
 * later vertices and back. It is built afresh from the edges, the children's cliques and the rows
 * below it, so slower and faster roads need no separate cases, and only a row that comes out
 * different makes others stale.
 */
final class Elimination {
  private final Shape shape;
  private final Shape.Arcs arcs;
  private final int[] edges;
  private final IntFunction<Times> childCliques;
  private final boolean[] stale;
  private Times up;
  private Times down;
  private Times clique;
  private final BitSet changedEntries = new BitSet();

  /** The row being built, by head. Entries that are not among its heads hold leftovers. */
  private final long[] outward;

  private final long[] inward;
  private final long[] folded;

  Elimination(
      Shape shape,
      Weights weights,
      Times clique,
      IntFunction<Times> childCliques,
      boolean[] stale) {
    this.shape = shape;
    this.arcs = shape.arcs();
    this.edges = weights.edges();
    this.up = weights.up();
    this.down = weights.down();
    this.clique = clique;
    this.childCliques = childCliques;
    this.stale = stale;
    this.outward = new long[stale.length];
    this.inward = new long[stale.length];
    this.folded = new long[stale.length];
  }

  void run() {
    int size = stale.length;
    for (int row = 0; row < shape.own(); row++) {
      if (stale[row]) {
        for (int j = arcs.headAt()[row], end = j + arcs.count(row); j < end; j++) {
          outward[arcs.heads()[j]] = Times.NEVER;
          inward[arcs.heads()[j]] = Times.NEVER;
        }
        gather(row);
        storeArcs(row);
      }
    }
    for (int row = shape.own(); row < shape.real(); row++) {
      if (stale[row]) {
        Arrays.fill(outward, row, size, Times.NEVER);
        Arrays.fill(inward, row, size, Times.NEVER);
        gather(row);
        storeEntries(row);
      }
    }
  }

  Weights weights() {
    return new Weights(shape.cell(), edges, up, down);
  }

  Times clique() {
    return clique;
  }

  BitSet changedEntries() {
    return changedEntries;
  }

  private void gather(int row) {
    Shape.Edges pairs = shape.edges();
    for (int p = pairs.start()[row]; p < pairs.start()[row + 1]; p++) {
      outward[pairs.heads()[p]] = edges[2 * p] & Times.NEVER;
      inward[pairs.heads()[p]] = edges[2 * p + 1] & Times.NEVER;
    }
    for (int child = 0; child < shape.children().cells().length; child++) {
      int position = shape.positionIn(child, row);
      if (position >= 0) {
        gatherChild(child, position);
      }
    }
    for (int i = arcs.belowStart()[row]; i < arcs.belowStart()[row + 1]; i++) {
      int group = arcs.below()[i];
      int count = arcs.fromEnd(group, row) - 1;
      if (count > 0) {
        int end = arcs.groupEnd(group, row);
        gatherGroup(group, end, count, down, up, outward);
        gatherGroup(group, end, count, up, down, inward);
      }
    }
  }

  private void gatherChild(int child, int position) {
    Shape.Children children = shape.children();
    Times times = childCliques.apply(child);
    int columns = children.real()[child];
    int first = children.start()[child];
    int[] vertices = children.vertices();
    times.relax(position * columns, columns, 0, vertices, first, outward);
    for (int from = 0, size = children.size(child); from < size; from++) {
      int tail = vertices[first + from];
      inward[tail] = Math.min(inward[tail], times.get(from * columns + position));
    }
  }

  /**
   * Tries each vertex of a group as the middle of a route between the row's vertex and its last
   * {@code count} heads. {@code near} has the legs at the row's end, and {@code far} the others.
   */
  private void gatherGroup(int group, int end, int count, Times near, Times far, long[] row) {
    int[] start = arcs.start();
    int[] heads = arcs.heads();
    int firstHead = arcs.headAt()[group] + arcs.count(group) - count;
    if (end - group == 1 || count < Times.LONG_ROW) {
      for (int middle = group; middle < end; middle++) {
        int first = start[middle + 1] - count;
        far.relax(first, count, near.get(first - 1), heads, firstHead, row);
      }
      return;
    }
    Arrays.fill(folded, 0, count, Times.NEVER);
    for (int middle = group; middle < end; middle += 2) {
      int first = start[middle + 1] - count;
      int second = start[Math.min(middle + 2, end)] - count;
      far.fold(first, near.get(first - 1), second, near.get(second - 1), folded, 0, count);
    }
    for (int j = 0; j < count; j++) {
      int head = heads[firstHead + j];
      row[head] = Math.min(row[head], folded[j]);
    }
  }

  private void storeArcs(int row) {
    int first = arcs.start()[row];
    int firstHead = arcs.headAt()[row];
    int lastChanged = -1;
    for (int j = 0, count = arcs.count(row); j < count; j++) {
      int head = arcs.heads()[firstHead + j];
      if (up.get(first + j) != outward[head] || down.get(first + j) != inward[head]) {
        up = up.with(first + j, outward[head]);
        down = down.with(first + j, inward[head]);
        lastChanged = j;
      }
    }
    // A triangle belongs to the row of the lower of its two upper corners.
    for (int j = 0; j <= lastChanged; j++) {
      stale[arcs.heads()[firstHead + j]] = true;
    }
  }

  private void storeEntries(int row) {
    int own = shape.own();
    int columns = shape.real() - own;
    for (int head = row + 1; head < stale.length; head++) {
      storeEntry((head - own) * columns + row - own, inward[head]);
      if (head < shape.real()) {
        storeEntry((row - own) * columns + head - own, outward[head]);
      }
    }
  }

  private void storeEntry(int entry, long time) {
    if (clique.get(entry) != time) {
      clique = clique.with(entry, time);
      changedEntries.set(entry);
    }
  }
}
