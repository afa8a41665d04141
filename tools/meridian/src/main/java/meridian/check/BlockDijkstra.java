package meridian.check;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.IntFunction;
import meridian.graph.GraphParts;
import org.jspecify.annotations.Nullable;

/**
 * One textbook search against the edges. It reads a block when it first visits a vertex there, and
 * forgets it when it has visited them all, so it holds only the blocks along its front.
 */
final class BlockDijkstra {
  private record Entry(long time, int vertex) implements Comparable<Entry> {
    @Override
    public int compareTo(Entry other) {
      return Long.compare(time, other.time);
    }
  }

  private static final class Open {
    final Inward edges;
    final long[] times;
    final BitSet visited = new BitSet();
    int unvisited;

    Open(Inward edges) {
      this.edges = edges;
      unvisited = edges.size();
      times = new long[unvisited];
      Arrays.fill(times, Dijkstra.UNREACHED);
    }
  }

  private final GraphParts parts;
  private final IntFunction<Inward> blocks;
  private final Map<Integer, Open> open = new HashMap<>();
  private final BitSet finished = new BitSet();
  private final PriorityQueue<Entry> queue = new PriorityQueue<>();

  BlockDijkstra(GraphParts parts, IntFunction<Inward> blocks) {
    this.parts = parts;
    this.blocks = blocks;
  }

  /** The least time from any of the ascending sources, or -1 if none is within the limit. */
  long time(int[] sources, int end, long limit) {
    queue.add(new Entry(0, end));
    while (!queue.isEmpty() && queue.element().time() <= limit) {
      Entry next = queue.remove();
      if (Arrays.binarySearch(sources, next.vertex()) >= 0) {
        return next.time();
      }
      int index = parts.blockOf(next.vertex());
      Open block = opened(index);
      if (block != null && !block.visited.get(next.vertex() - block.edges.first())) {
        visit(next, block);
        if (--block.unvisited == 0) {
          open.remove(index);
          finished.set(index);
        }
      }
    }
    return -1;
  }

  private @Nullable Open opened(int index) {
    return finished.get(index)
        ? null
        : open.computeIfAbsent(index, _ -> new Open(blocks.apply(index)));
  }

  private void visit(Entry entry, Open block) {
    Inward edges = block.edges;
    int own = entry.vertex() - edges.first();
    block.visited.set(own);
    block.times[own] = entry.time();
    for (int arc = edges.firstArc()[own]; arc < edges.firstArc()[own + 1]; arc++) {
      int tail = edges.tails()[arc];
      long time = entry.time() + edges.weights()[arc];
      if (edges.weights()[arc] < 0
          || (edges.has(tail) && time >= block.times[tail - edges.first()])) {
        continue;
      }
      if (edges.has(tail)) {
        block.times[tail - edges.first()] = time;
      }
      queue.add(new Entry(time, tail));
    }
  }
}
