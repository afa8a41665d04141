package meridian.check;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;

/**
 * The edges into some vertices that follow one another. Those into the i-th are {@code firstArc[i]}
 * up to {@code firstArc[i + 1]}.
 *
 * @param tails ascending for each head
 * @param weights negative for a closed edge
 */
record Inward(int first, int[] firstArc, int[] tails, int[] weights) {
  /** From each edge's tail, head and weight. */
  static Inward of(int first, int size, IntArrayList edges) {
    int[] firstArc = new int[size + 1];
    for (int i = 0; i < edges.size(); i += 3) {
      firstArc[edges.get(i + 1) - first]++;
    }
    for (int v = 0; v < size; v++) {
      firstArc[v + 1] += firstArc[v];
    }
    long[] arcs = new long[firstArc[size]];
    for (int i = 0; i < edges.size(); i += 3) {
      arcs[--firstArc[edges.get(i + 1) - first]] = (long) edges.get(i) << 32 | edges.get(i + 2);
    }
    for (int v = 0; v < size; v++) {
      Arrays.sort(arcs, firstArc[v], firstArc[v + 1]);
    }
    int[] tails = new int[arcs.length];
    int[] weights = new int[arcs.length];
    for (int arc = 0; arc < arcs.length; arc++) {
      tails[arc] = (int) (arcs[arc] >>> 32);
      weights[arc] = (int) arcs[arc];
    }
    return new Inward(first, firstArc, tails, weights);
  }

  int size() {
    return firstArc.length - 1;
  }

  boolean has(int vertex) {
    return vertex >= first && vertex - first < size();
  }

  /** Negative if there is no such edge. */
  int arc(int tail, int head) {
    return Arrays.binarySearch(tails, firstArc[head - first], firstArc[head - first + 1], tail);
  }
}
