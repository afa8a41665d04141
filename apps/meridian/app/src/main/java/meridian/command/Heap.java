package meridian.command;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Keeps the concurrent collector from filling all the heap it may have with garbage. */
public final class Heap {
  private static final long ROOM_BYTES_PER_CORE = 128L << 20;
  private static final long MOST_ROOM_BYTES = 2L << 30;
  private static final int BLOCK_BYTES = 64 << 10;
  private static final int FOLLOW_MILLIS = 200;

  private Heap() {}

  /** Keeps the heap suited to an amount of live data from now on. */
  static void follow(LongSupplier liveBytes) {
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().daemon().name("suit-heap").factory())
            .scheduleWithFixedDelay(
                () -> suit(liveBytes.getAsLong()), 0, FOLLOW_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Asks for a heap that suits this much live data. It can still grow to its maximum. */
  private static void suit(long liveBytes) {
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .setVMOption("SoftMaxHeapSize", Long.toString(bytesFor(liveBytes)));
  }

  /**
   * Also uses that heap once, and as much more as the collector overshoots by. In a virtual machine
   * the first touch of a gigabyte can take seconds, which requests would otherwise wait for.
   */
  public static void prepare(long liveBytes) {
    suit(liveBytes);
    System.gc();
    Runtime runtime = Runtime.getRuntime();
    long wanted = Math.min(bytesFor(liveBytes) + room(liveBytes), runtime.maxMemory() / 4 * 3);
    long unused = wanted - (runtime.totalMemory() - runtime.freeMemory());
    byte[][] blocks = new byte[(int) (Math.max(0, unused) / BLOCK_BYTES)][];
    IntStream.range(0, blocks.length).parallel().forEach(i -> blocks[i] = new byte[BLOCK_BYTES]);
    HugePages.request();
  }

  private static long bytesFor(long liveBytes) {
    return Math.min(Runtime.getRuntime().maxMemory(), liveBytes / 2 * 3 + room(liveBytes));
  }

  private static long room(long liveBytes) {
    long forCores = Runtime.getRuntime().availableProcessors() * ROOM_BYTES_PER_CORE;
    long wanted = Math.min(16 * liveBytes, Math.max(liveBytes, forCores));
    return Math.clamp(wanted, ROOM_BYTES_PER_CORE, MOST_ROOM_BYTES);
  }
}
