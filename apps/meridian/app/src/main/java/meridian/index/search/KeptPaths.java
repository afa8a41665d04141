package meridian.index.search;

import java.lang.ref.SoftReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The paths of the upper arcs that one run's routes have taken, as many as fit. Routes share those,
 * and between two batches of a feed a run serves very many. Any thread may use it.
 */
public final class KeptPaths {
  private static final long USUAL_BYTES = Runtime.getRuntime().maxMemory() / 64;
  private static final int ENTRY_BYTES = 144;

  /** Under a steady stream of traffic, runs end too soon to repay it. */
  private static final long USUAL_WAIT_NANOS = 1_000_000_000;

  record Key(long cell, int from, int to, long time) {}

  /** The vertices after an arc's first, and whether any edge between them takes no time. */
  record Path(long[] vertices, boolean hasFreeEdge) {}

  private final long beginNanos;
  private final AtomicLong freeBytes;

  /** Any number of old runs may be in use, so the collector may take it all. */
  private final SoftReference<Map<Key, Path>> paths =
      new SoftReference<>(new ConcurrentHashMap<>());

  public KeptPaths() {
    this(USUAL_BYTES, USUAL_WAIT_NANOS);
  }

  public KeptPaths(long mostBytes, long waitNanos) {
    freeBytes = new AtomicLong(mostBytes);
    beginNanos = System.nanoTime() + waitNanos;
  }

  boolean hasBegun() {
    return System.nanoTime() - beginNanos >= 0;
  }

  @Nullable Path find(Key key) {
    Map<Key, Path> all = paths.get();
    return all == null ? null : all.get(key);
  }

  boolean hasRoom() {
    return freeBytes.get() > 0;
  }

  void keep(Key key, Path path) {
    Map<Key, Path> all = paths.get();
    freeBytes.addAndGet(-ENTRY_BYTES - (long) Long.BYTES * path.vertices.length);
    if (all != null) {
      all.put(key, path);
    }
  }
}
