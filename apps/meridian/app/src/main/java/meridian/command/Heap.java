package meridian.command;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Keeps the concurrent collector from filling all the heap it may have with garbage. */
public final class Heap {
  private static final long LEAST_ROOM_BYTES = 128L << 20;
  private static final long USUAL_ROOM_BYTES = 1L << 30;

  /** Under a heavy load the room holds the garbage of this long, so collections stay apart. */
  private static final double ROOM_SECONDS = 1.5;

  private static final int BLOCK_BYTES = 64 << 10;
  private static final int FOLLOW_MILLIS = 200;

  /** Each look counts for this much of the rate, which so forgets in some ten seconds. */
  private static final double SMOOTHING = 0.02;

  private final LongSupplier liveBytes;
  private long allocatedBytes = allocatedBytes();
  private long lastLiveBytes;
  private double garbageBytesPerSecond;

  private Heap(LongSupplier liveBytes) {
    this.liveBytes = liveBytes;
  }

  /** Keeps the heap suited to an amount of live data, and to the garbage, from now on. */
  static void follow(LongSupplier liveBytes) {
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().daemon().name("suit-heap").factory())
            .scheduleAtFixedRate(
                new Heap(liveBytes)::look, 0, FOLLOW_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void look() {
    long live = liveBytes.getAsLong();
    long allocated = allocatedBytes();
    // What a cache allocates while it fills says nothing of the load to come.
    if (live - lastLiveBytes < live / 1000) {
      double rate = (double) (allocated - allocatedBytes) * 1000 / FOLLOW_MILLIS;
      garbageBytesPerSecond += SMOOTHING * (rate - garbageBytesPerSecond);
    }
    allocatedBytes = allocated;
    lastLiveBytes = live;
    long room = Math.max(room(live), (long) (garbageBytesPerSecond * ROOM_SECONDS));
    suit(bytesFor(live, room));
  }

  private static long allocatedBytes() {
    return ManagementFactory.getPlatformMXBean(ThreadMXBean.class).getTotalThreadAllocatedBytes();
  }

  /** Asks for a heap of this size. It can still grow to its maximum. */
  private static void suit(long bytes) {
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .setVMOption("SoftMaxHeapSize", Long.toString(bytes));
  }

  /**
   * Uses the heap for this much live data once, and as much more as the collector overshoots by. In
   * a virtual machine the first touch of a gigabyte can take seconds, which requests would wait
   * for.
   */
  static void prepare(long liveBytes) {
    prepare(liveBytes, room(liveBytes));
  }

  /** The same for a process whose heap will not follow its garbage, and so needs more room. */
  public static void prepareForGood(long liveBytes) {
    prepare(liveBytes, 3 * room(liveBytes));
  }

  private static void prepare(long liveBytes, long roomBytes) {
    long bytes = bytesFor(liveBytes, roomBytes);
    suit(bytes);
    System.gc();
    Runtime runtime = Runtime.getRuntime();
    long wanted = Math.min(bytes + roomBytes / 4, runtime.maxMemory() / 4 * 3);
    long unused = wanted - (runtime.totalMemory() - runtime.freeMemory());
    byte[][] blocks = new byte[(int) (Math.max(0, unused) / BLOCK_BYTES)][];
    IntStream.range(0, blocks.length).parallel().forEach(i -> blocks[i] = new byte[BLOCK_BYTES]);
    HugePages.request();
  }

  /** Records take an eighth more than the cache counts, and the rest of the process a little. */
  private static long bytesFor(long liveBytes, long roomBytes) {
    return Math.min(Runtime.getRuntime().maxMemory(), liveBytes / 5 * 6 + roomBytes);
  }

  private static long room(long liveBytes) {
    return Math.clamp(16 * liveBytes, LEAST_ROOM_BYTES, USUAL_ROOM_BYTES);
  }
}
