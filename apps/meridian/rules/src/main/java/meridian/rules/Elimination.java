package meridian.rules;

import java.util.Arrays;

/**
 * Recomputes the times of a cell's stale rows, lowest first: left-looking supernodal elimination,
 * with min and plus where a sparse matrix solver has plus and times. A row is one vertex's arcs to
 * later vertices and back. It is built afresh from the edges, the children's cliques and the rows
 * below it, so slower and faster roads need no separate cases, and only a row that comes out
 * different makes others stale.
 */
final class Elimination {
  private final Worksheet sheet;
  private final Shape shape;
  private final Shape.Arcs arcs;
  private final int[] edges;
  private final boolean[] stale;

  /** The row being built, by head. Entries that are not among its heads hold leftovers. */
  private final long[] outward;

  private final long[] inward;
  private long[] folded = {};

  /** How many of each group's heads the rows have passed. Rows ascend, and so do heads. */
  private final int[] passed;

  /** For each child and local vertex, one more than its position in that child's boundary. */
  private final char[] positions;

  Elimination(Worksheet sheet, boolean[] stale) {
    this.sheet = sheet;
    this.shape = sheet.shape;
    this.arcs = shape.arcs();
    this.edges = sheet.edges;
    this.stale = stale;
    this.outward = new long[stale.length];
    this.inward = new long[stale.length];
    this.passed = new int[shape.own()];
    Shape.Children children = shape.children();
    this.positions = new char[children.cells().length * stale.length];
    for (int child = 0; child < children.cells().length; child++) {
      for (int i = 0, first = children.start()[child]; i < children.size(child); i++) {
        positions[child * stale.length + children.vertices()[first + i]] = (char) (i + 1);
      }
    }
  }

  boolean hasStaleFrom(int first) {
    for (int row = first; row < stale.length; row++) {
      if (stale[row]) {
        return true;
      }
    }
    return false;
  }

  /** Does some rows. Those before them must be done. */
  void run(int first, int limit) {
    int size = stale.length;
    for (int row = first; row < Math.min(limit, shape.own()); row++) {
      if (stale[row]) {
        for (int j = arcs.headAt()[row], end = j + arcs.count(row); j < end; j++) {
          outward[arcs.heads()[j]] = Times.NEVER;
          inward[arcs.heads()[j]] = Times.NEVER;
        }
        gather(row);
        storeArcs(row);
      }
    }
    for (int row = shape.own(); row < Math.min(limit, shape.real()); row++) {
      if (stale[row]) {
        Arrays.fill(outward, row, size, Times.NEVER);
        Arrays.fill(inward, row, size, Times.NEVER);
        gather(row);
        storeEntries(row);
      }
    }
  }

  private void gather(int row) {
    Shape.Edges pairs = shape.edges();
    for (int p = pairs.start()[row]; p < pairs.start()[row + 1]; p++) {
      outward[pairs.heads()[p]] = Times.ofEdge(edges[2 * p]);
      inward[pairs.heads()[p]] = Times.ofEdge(edges[2 * p + 1]);
    }
    for (int child = 0; child < shape.children().cells().length; child++) {
      int position = positions[child * stale.length + row] - 1;
      if (position >= 0) {
        gatherChild(child, position);
      }
    }
    for (int i = arcs.belowStart()[row]; i < arcs.belowStart()[row + 1]; i++) {
      int group = arcs.below()[i];
      int count = headsAfter(group, row);
      if (count > 0) {
        int end = arcs.groupEnd(group, row);
        gatherGroup(group, end, count, sheet.down, sheet.up, outward);
        gatherGroup(group, end, count, sheet.up, sheet.down, inward);
      }
    }
  }

  private int headsAfter(int group, int row) {
    int first = arcs.headAt()[group];
    int at = first + passed[group];
    while (arcs.heads()[at] != row) {
      at++;
    }
    passed[group] = at + 1 - first;
    return arcs.count(group) - passed[group];
  }

  private void gatherChild(int child, int position) {
    Shape.Children children = shape.children();
    Times times = sheet.child(child);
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
    if (folded.length == 0) {
      folded = new long[stale.length];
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
      if (sheet.up.get(first + j) != outward[head]) {
        sheet.up = sheet.up.with(first + j, outward[head]);
        sheet.changedUp.set(first + j);
        lastChanged = j;
      }
      if (sheet.down.get(first + j) != inward[head]) {
        sheet.down = sheet.down.with(first + j, inward[head]);
        sheet.changedDown.set(first + j);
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
    if (sheet.clique.get(entry) != time) {
      sheet.clique = sheet.clique.with(entry, time);
      sheet.changedEntries.set(entry);
    }
  }
}
