package meridian.graph;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntStack;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** A directed graph without weights, to ask what is connected to what. */
public record Links(int[] first, int[] heads) {
  public int size() {
    return first.length - 1;
  }

  public Links keeping(IntPredicate link) {
    int[] keptFirst = new int[first.length];
    var kept = new IntArrayList();
    for (int vertex = 0; vertex < size(); vertex++) {
      for (int i = first[vertex]; i < first[vertex + 1]; i++) {
        if (link.test(i)) {
          kept.add(heads[i]);
        }
      }
      keptFirst[vertex + 1] = kept.size();
    }
    return new Links(keptFirst, kept.toArray());
  }

  public Links reversed() {
    int[] backFirst = new int[first.length];
    for (int head : heads) {
      backFirst[head]++;
    }
    Arrays.parallelPrefix(backFirst, Integer::sum);
    int[] tails = new int[heads.length];
    for (int vertex = 0; vertex < size(); vertex++) {
      for (int i = first[vertex]; i < first[vertex + 1]; i++) {
        tails[--backFirst[heads[i]]] = vertex;
      }
    }
    return new Links(backFirst, tails);
  }

  /** All that can be reached from the vertices that pass a test. */
  public BitSet reach(IntPredicate start) {
    var seen = new BitSet();
    IntStream.range(0, size()).filter(start).forEach(vertex -> flood(vertex, seen, _ -> {}));
    return seen;
  }

  /** For each vertex, one of those that it can both reach and be reached from (Kosaraju). */
  public int[] strongParts() {
    var finished = new IntArrayList(size());
    int[] next = Arrays.copyOf(first, size());
    var seen = new BitSet();
    var path = new IntStack();
    for (int root = 0; root < size(); root = seen.nextClearBit(root)) {
      seen.set(root);
      path.push(root);
      while (!path.isEmpty()) {
        int vertex = path.peek();
        if (next[vertex] == first[vertex + 1]) {
          finished.add(path.pop());
        } else if (!seen.get(heads[next[vertex]++])) {
          seen.set(heads[next[vertex] - 1]);
          path.push(heads[next[vertex] - 1]);
        }
      }
    }
    return reversed().parts(IntStream.range(0, size()).map(i -> finished.get(size() - 1 - i)));
  }

  /** How many vertices each part has, at the vertex that names it. */
  public static int[] sizes(int[] parts) {
    int[] sizes = new int[parts.length];
    for (int part : parts) {
      sizes[part]++;
    }
    return sizes;
  }

  private int[] parts(IntStream roots) {
    int[] parts = new int[size()];
    var seen = new BitSet();
    roots.forEach(root -> flood(root, seen, vertex -> parts[vertex] = root));
    return parts;
  }

  private void flood(int start, BitSet seen, IntConsumer visit) {
    if (seen.get(start)) {
      return;
    }
    seen.set(start);
    IntStack waiting = IntStack.from(start);
    while (!waiting.isEmpty()) {
      int vertex = waiting.pop();
      visit.accept(vertex);
      for (int i = first[vertex]; i < first[vertex + 1]; i++) {
        if (!seen.get(heads[i])) {
          seen.set(heads[i]);
          waiting.push(heads[i]);
        }
      }
    }
  }
}
