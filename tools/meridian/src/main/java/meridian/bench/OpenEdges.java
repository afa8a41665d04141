package meridian.bench;

import com.carrotsearch.hppc.BitMixer;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The edges that requests in flight name. No two may name the same one: their order would be open,
 * and with it the right answers. Any thread may use it.
 */
final class OpenEdges {
  /** Edges share bits. With 60,000 rows in flight, one free edge in 2,000 then looks taken. */
  private static final int PLACE_BITS = 27;

  private final AtomicLongArray bits = new AtomicLongArray((1 << PLACE_BITS) / Long.SIZE);
  private final AtomicLong requests = new AtomicLong();

  private static int place(long edge) {
    return (int) (BitMixer.mix64(edge) >>> (Long.SIZE - PLACE_BITS));
  }

  /** Returns false if the edge may be taken. */
  boolean claim(long edge) {
    int word = place(edge) / Long.SIZE;
    long bit = 1L << place(edge);
    for (long old = bits.get(word); (old & bit) == 0; old = bits.get(word)) {
      if (bits.compareAndSet(word, old, old | bit)) {
        return true;
      }
    }
    return false;
  }

  void release(long edge) {
    bits.getAndAdd(place(edge) / Long.SIZE, -(1L << place(edge)));
  }

  /** A number for a request that has claimed its edges, above that of any which had one before. */
  long nextNumber() {
    return requests.incrementAndGet();
  }
}
