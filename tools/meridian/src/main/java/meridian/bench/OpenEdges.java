package meridian.bench;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The edges that requests in flight name. No two may name the same one: their order would be open,
 * and with it the right answers. Any thread may use it.
 */
final class OpenEdges {
  private final AtomicLongArray bits;
  private final AtomicLong requests = new AtomicLong();

  OpenEdges(int edgeCount) {
    bits = new AtomicLongArray(Math.ceilDiv(edgeCount, Long.SIZE));
  }

  /** Returns false if the edge is taken. */
  boolean claim(int edge) {
    int word = edge / Long.SIZE;
    long bit = 1L << edge;
    for (long old = bits.get(word); (old & bit) == 0; old = bits.get(word)) {
      if (bits.compareAndSet(word, old, old | bit)) {
        return true;
      }
    }
    return false;
  }

  void release(int edge) {
    bits.getAndAdd(edge / Long.SIZE, -(1L << edge));
  }

  /** A number for a request that has claimed its edges, above that of any which had one before. */
  long nextNumber() {
    return requests.incrementAndGet();
  }
}
