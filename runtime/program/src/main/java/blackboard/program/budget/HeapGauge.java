package blackboard.program.budget;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;

/** Measures this process's heap. */
public final class HeapGauge {
  public static final long BYTES = Runtime.getRuntime().maxMemory();

  /** A task can fill a heap this small between two ticks, so tasks keep watch themselves. */
  public static final boolean IS_SMALL = BYTES < 256 << 20;

  private static volatile long collectedNanos = System.nanoTime();
  private static volatile long lastLiveBytes;

  private HeapGauge() {}

  /** With the garbage. */
  static long usedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  /** Without the newest objects, which are mostly garbage, and few on a small heap. */
  static long survivingBytes() {
    return IS_SMALL
        ? usedBytes()
        : Pools.ALL.stream()
            .filter(pool -> !pool.getName().contains("Eden"))
            .mapToLong(pool -> pool.getUsage().getUsed())
            .sum();
  }

  /** What the last collection left. Other threads may have made much garbage since. */
  static long collectedBytes() {
    return Pools.ALL.stream()
        .map(MemoryPoolMXBean::getCollectionUsage)
        .mapToLong(usage -> usage == null ? 0 : usage.getUsed())
        .sum();
  }

  /** Collects, which stops the whole process for a while. */
  static long liveBytes() {
    collectedNanos = System.nanoTime();
    System.gc();
    long live = collectedBytes();
    lastLiveBytes = live;
    return live;
  }

  /** What {@link #liveBytes} last found. */
  static long lastLiveBytes() {
    return lastLiveBytes;
  }

  /** What is used, without anything that was garbage at that time. */
  static long usedBytesCollectedSince(long nanos) {
    return collectedNanos - nanos > 0 ? usedBytes() : liveBytes();
  }

  /** Loaded on first use, since the management classes slow a node's start. */
  private static final class Pools {
    static final List<MemoryPoolMXBean> ALL =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP)
            .toList();
  }
}
