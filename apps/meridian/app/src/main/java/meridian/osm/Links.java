package meridian.osm;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntHashSet;
import com.carrotsearch.hppc.IntStack;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** A directed graph without weights, to ask what is connected to what. */
record Links(int[] first, int[] heads) {
  int size() {
    return first.length - 1;
  }

  /** The vertex that each link leaves. */
  int[] tails() {
    int[] tails = new int[heads.length];
    for (int vertex = 0; vertex < size(); vertex++) {
      Arrays.fill(tails, first[vertex], first[vertex + 1], vertex);
    }
    return tails;
  }

  Links keeping(IntPredicate link) {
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

  Links reversed() {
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
  BitSet reach(IntPredicate start) {
    var seen = new BitSet();
    IntStream.range(0, size()).filter(start).forEach(vertex -> flood(vertex, seen, _ -> {}, this));
    return seen;
  }

  /** All that can be reached from one vertex, in a time that does not grow with the rest. */
  IntHashSet reachFrom(int start) {
    IntHashSet seen = IntHashSet.from(start);
    IntStack waiting = IntStack.from(start);
    while (!waiting.isEmpty()) {
      int vertex = waiting.pop();
      IntStream.range(first[vertex], first[vertex + 1])
          .map(i -> heads[i])
          .filter(seen::add)
          .forEach(waiting::push);
    }
    return seen;
  }

  /** For each vertex, one vertex of its part, were every link two-way. */
  int[] weakParts() {
    return parts(IntStream.range(0, size()), this, reversed());
  }

  /** For each vertex, one of those that it can both reach and be reached from (Kosaraju). */
  int[] strongParts() {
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
    return parts(IntStream.range(0, size()).map(i -> finished.get(size() - 1 - i)), reversed());
  }

  /** How many vertices each part has, at the vertex that names it. */
  static int[] sizes(int[] parts) {
    int[] sizes = new int[parts.length];
    for (int part : parts) {
      sizes[part]++;
    }
    return sizes;
  }

  private int[] parts(IntStream roots, Links... along) {
    int[] parts = new int[size()];
    var seen = new BitSet();
    roots.forEach(root -> flood(root, seen, vertex -> parts[vertex] = root, along));
    return parts;
  }

  private static void flood(int start, BitSet seen, IntConsumer visit, Links... along) {
    if (seen.get(start)) {
      return;
    }
    seen.set(start);
    IntStack waiting = IntStack.from(start);
    while (!waiting.isEmpty()) {
      int vertex = waiting.pop();
      visit.accept(vertex);
      for (Links links : along) {
        for (int i = links.first[vertex]; i < links.first[vertex + 1]; i++) {
          if (!seen.get(links.heads[i])) {
            seen.set(links.heads[i]);
            waiting.push(links.heads[i]);
          }
        }
      }
    }
  }
}
