package meridian.command;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.ref.SoftReference;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Says when ZGC collects its old generation; the launcher has a timer collect the young one. Left
 * to its own rules, ZGC fills the whole heap with garbage, or under a soft limit never rests.
 */
public final class OldCollections {
  private static final long LEAST_ROOM_BYTES = 128L << 20;
  private static final long USUAL_ROOM_BYTES = 1L << 30;
  private static final long FILL_STEP_BYTES = 256L << 20;
  private static final long WIDE_CELLS_FROM_BYTES = 4L << 30;

  /** What a core that serves lookups and traffic allocates in a second. */
  private static final long BYTES_PER_CORE_SECOND = 80L << 20;

  private static final int BLOCK_BYTES = 64 << 10;
  private static final int BLOCKS_PER_LOOK = 16;
  private static final int LOOK_MILLIS = 200;

  private final MemoryPoolMXBean old;
  private final LongSupplier cacheBytes;

  /** The least that the old generation has held beside the cache since it was collected. */
  private long leastOtherBytes = Long.MAX_VALUE;

  /** The least that the cache has held since then. */
  private long leastCachedBytes;

  private OldCollections(MemoryPoolMXBean old, LongSupplier cacheBytes) {
    this.old = old;
    this.cacheBytes = cacheBytes;
  }

  /** From now on collects whenever the old generation has outgrown a cache by enough. */
  public static void follow(LongSupplier cacheBytes) {
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      if (pool.getName().equals("ZGC Old Generation")) {
        var _ =
            Executors.newSingleThreadScheduledExecutor(
                    Thread.ofPlatform().daemon().name("watch-heap").factory())
                .scheduleWithFixedDelay(
                    new OldCollections(pool, cacheBytes)::look,
                    0,
                    LOOK_MILLIS,
                    TimeUnit.MILLISECONDS);
      }
    }
  }

  private void look() {
    long cached = cacheBytes.getAsLong();
    // The timer falls behind a cache that fills, and the heap would keep the size that it reached.
    leastCachedBytes = Math.min(leastCachedBytes, cached);
    if (cached - leastCachedBytes > Math.max(FILL_STEP_BYTES, cached / 16)
        || hasOldGarbage(cached)) {
      System.gc();
      leastOtherBytes = Long.MAX_VALUE;
      leastCachedBytes = cached;
    }
  }

  private boolean hasOldGarbage(long cached) {
    long used = old.getUsage().getUsed();
    // Records take an eighth more than the cache counts. Those of a filling cache are still young.
    long other = Math.max(0, used - cached / 8 * 9);
    leastOtherBytes = Math.min(leastOtherBytes, other);
    long free = Runtime.getRuntime().maxMemory() - used;
    long allowed = Math.min(Math.max(room(cached) / 2, leastOtherBytes / 4), free / 4);
    return other - leastOtherBytes > allowed;
  }

  /**
   * Uses the heap once, as far as a load will fill it with garbage. In a virtual machine the first
   * touch of a gigabyte can take seconds, which requests would wait for.
   *
   * @param liveBytes roughly what the process holds, which tells a trial from real work
   */
  public static void prepare(long liveBytes) {
    System.gc();
    touch(garbageBytes(liveBytes));
    // Where that took long its blocks have grown old, and would pass for live data from now on.
    System.gc();
    HugePages.request();
  }

  /** Others may be filling the heap meanwhile, so it leaves them a quarter, and holds softly. */
  private static void touch(long bytes) {
    Runtime runtime = Runtime.getRuntime();
    long mostBytes = runtime.maxMemory() / 4 * 3;
    var blocks = new SoftReference<?>[(int) (Math.min(bytes, mostBytes) / BLOCK_BYTES)];
    IntStream.range(0, Math.ceilDiv(blocks.length, BLOCKS_PER_LOOK))
        .parallel()
        .forEach(step -> {
          if (runtime.totalMemory() - runtime.freeMemory() > mostBytes) return;
          int end = Math.min(blocks.length, (step + 1) * BLOCKS_PER_LOOK);
          for (int i = step * BLOCKS_PER_LOOK; i < end; i++) {
            blocks[i] = new SoftReference<>(new byte[BLOCK_BYTES]);
          }
        });
  }

  /**
   * A row that has changed is there twice until the old generation is collected. A cache of many
   * gigabytes also has wide cells, whose rows are replaced in every run.
   */
  private static long garbageBytes(long liveBytes) {
    long young = Math.max(room(liveBytes), Math.min(2 * liveBytes, mostYoungBytes()));
    return Math.max(young + liveBytes / 2, 2 * (liveBytes - WIDE_CELLS_FROM_BYTES));
  }

  /** What this machine can allocate between two of the timer's collections. */
  private static long mostYoungBytes() {
    String seconds =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption("ZCollectionIntervalMinor")
            .getValue();
    int cores = Runtime.getRuntime().availableProcessors();
    return (long) (Double.parseDouble(seconds) * cores * BYTES_PER_CORE_SECOND);
  }

  private static long room(long liveBytes) {
    return Math.clamp(16 * liveBytes, LEAST_ROOM_BYTES, USUAL_ROOM_BYTES);
  }
}
