package meridian.graph;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Edges in any order, on their way to becoming a {@link Graph}. */
public final class EdgeList {
  private final IntArrayList tails;
  private final IntArrayList heads;
  private final IntArrayList weights;

  public EdgeList(int expectedEdges) {
    tails = new IntArrayList(expectedEdges);
    heads = new IntArrayList(expectedEdges);
    weights = new IntArrayList(expectedEdges);
  }

  public void add(int tail, int head, int weight) {
    tails.add(tail);
    heads.add(head);
    weights.add(weight);
  }

  public void addBothWays(int one, int other, int weight) {
    add(one, other, weight);
    add(other, one, weight);
  }

  public int size() {
    return tails.size();
  }

  /** Replaces every tail and head. The function is called from several threads. */
  public void renumber(IntUnaryOperator numbers) {
    IntStream.range(0, size())
        .parallel()
        .forEach(e -> {
          tails.buffer[e] = numbers.applyAsInt(tails.buffer[e]);
          heads.buffer[e] = numbers.applyAsInt(heads.buffer[e]);
        });
  }

  /** The graph of these edges, whose vertex v has the id v + 1. */
  public Graph toGraph(int vertexCount) {
    return toGraph(LongStream.rangeClosed(1, vertexCount).toArray());
  }

  /** The graph of these edges, without self-loops and with the lightest of parallel edges. */
  public Graph toGraph(long[] ascendingIds) {
    int vertexCount = ascendingIds.length;
    int[] first = new int[vertexCount + 1];
    for (int e = 0; e < size(); e++) {
      first[tails.buffer[e]]++;
    }
    Arrays.parallelPrefix(first, Integer::sum);
    long[] arcs = new long[size()];
    for (int e = 0; e < size(); e++) {
      arcs[--first[tails.buffer[e]]] =
          (long) heads.buffer[e] << 32 | Integer.toUnsignedLong(weights.buffer[e]);
    }
    int[] kept = new int[vertexCount + 1];
    IntStream.range(0, vertexCount)
        .parallel()
        .forEach(v -> kept[v + 1] = tidy(v, arcs, first[v], first[v + 1]));
    Arrays.parallelPrefix(kept, Integer::sum);
    int[] keptHeads = new int[kept[vertexCount]];
    int[] keptWeights = new int[kept[vertexCount]];
    IntStream.range(0, vertexCount)
        .parallel()
        .forEach(v -> {
          for (int e = kept[v], at = first[v]; e < kept[v + 1]; e++, at++) {
            keptHeads[e] = (int) (arcs[at] >>> 32);
            keptWeights[e] = (int) arcs[at];
          }
        });
    return new Graph(ascendingIds, kept, keptHeads, keptWeights, null);
  }

  /** Sorts one vertex's arcs, moves those worth keeping to the front, and counts them. */
  static int tidy(int vertex, long[] arcs, int from, int to) {
    Arrays.sort(arcs, from, to);
    int end = from;
    long lastHead = -1;
    for (int at = from; at < to; at++) {
      long head = arcs[at] >>> 32;
      if (head != lastHead && head != vertex) {
        arcs[end++] = arcs[at];
      }
      lastHead = head;
    }
    return end - from;
  }
}
