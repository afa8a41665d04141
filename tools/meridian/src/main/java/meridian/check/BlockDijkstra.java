package meridian.check;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;
import meridian.graph.GraphParts;
import org.jspecify.annotations.Nullable;

/**
 * One textbook search against the edges. It reads a block when it first visits a vertex there, and
 * forgets it when it has visited them all, so it holds only the blocks along its front.
 */
final class BlockDijkstra {
  /** Is shown each vertex once, nearest first. */
  interface Visitor {
    /** Returns whether to go on. */
    boolean visit(int vertex, long time);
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
  private final @Nullable Open[] open;
  private final BitSet finished = new BitSet();

  /** Its items are a block's number in the high half and a vertex of it in the low. */
  private final TimeQueue queue = new TimeQueue();

  BlockDijkstra(GraphParts parts, IntFunction<Inward> blocks) {
    this.parts = parts;
    this.blocks = blocks;
    open = new Open[parts.blockCount()];
  }

  /** Visits the vertices that have a route to an end. */
  void search(int end, Visitor visitor) {
    queue.add(0, (long) parts.blockOf(end) << 32 | end);
    while (!queue.isEmpty()) {
      long item = queue.remove();
      int index = (int) (item >>> 32);
      int vertex = (int) item;
      Open block = opened(index);
      if (block != null && !block.visited.get(vertex - block.edges.first())) {
        if (!visitor.visit(vertex, queue.time())) {
          return;
        }
        relax(vertex, queue.time(), index, block);
        if (--block.unvisited == 0) {
          open[index] = null;
          finished.set(index);
        }
      }
    }
  }

  private @Nullable Open opened(int index) {
    if (open[index] == null && !finished.get(index)) {
      open[index] = new Open(blocks.apply(index));
    }
    return open[index];
  }

  private void relax(int vertex, long reached, int index, Open block) {
    Inward edges = block.edges;
    int own = vertex - edges.first();
    block.visited.set(own);
    block.times[own] = reached;
    for (int arc = edges.firstArc()[own]; arc < edges.firstArc()[own + 1]; arc++) {
      int tail = edges.tails()[arc];
      long time = reached + edges.weights()[arc];
      if (edges.weights()[arc] < 0) {
        continue;
      }
      if (!edges.has(tail)) {
        queue.add(time, (long) parts.blockOf(tail) << 32 | tail);
      } else if (time < block.times[tail - edges.first()]) {
        block.times[tail - edges.first()] = time;
        queue.add(time, (long) index << 32 | tail);
      }
    }
  }
}
