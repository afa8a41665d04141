package blackboard.node.process;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Says when the heap has no room for more tuples, early enough that the node can still consume
 * them, follow its leaders and write checkpoints. Only a collection tells live data from garbage,
 * so it asks for one when the old generation looks full.
 */
final class HeapBudget {
  private static final double FULL_SHARE = 0.75;

  /** Below this share of the whole heap, no generation can be full. */
  private static final double SURELY_ROOMY_SHARE = 0.45;

  private static final long LEAST_GAP_NANOS = 1_000_000_000;

  /** Collections asked for here take at most one part in this many of the time. */
  private static final int GAP_FACTOR = 10;

  private @Nullable MemoryPoolMXBean oldGeneration;
  private long nextCollectionNanos = System.nanoTime();
  private volatile Optional<String> full = Optional.empty();

  /** Any thread may call this. */
  Optional<String> full() {
    return full;
  }

  /** Looks again. It may block for a collection, and must be called by one thread at a time. */
  void check() {
    if (!looksFull()) {
      full = Optional.empty();
      return;
    }
    long start = System.nanoTime();
    if (start - nextCollectionNanos >= 0) {
      System.gc();
      long end = System.nanoTime();
      nextCollectionNanos = end + Math.max(LEAST_GAP_NANOS, GAP_FACTOR * (end - start));
      full = looksFull() ? Optional.of(reason()) : Optional.empty();
    }
  }

  /** A test cheap enough for the loop thread: false if {@link #check} would change nothing. */
  boolean worthChecking() {
    Runtime runtime = Runtime.getRuntime();
    return full.isPresent()
        || runtime.totalMemory() - runtime.freeMemory() > runtime.maxMemory() * SURELY_ROOMY_SHARE;
  }

  private boolean looksFull() {
    MemoryUsage usage = oldGeneration().getUsage();
    return usage.getUsed() > limitBytes(usage);
  }

  private String reason() {
    MemoryUsage usage = oldGeneration().getUsage();
    return "its memory is full (%d MiB held, %d MiB allowed); take tuples out, add a node or raise -Xmx"
        .formatted(usage.getUsed() >> 20, limitBytes(usage) >> 20);
  }

  private static long limitBytes(MemoryUsage usage) {
    long most = usage.getMax() > 0 ? usage.getMax() : Runtime.getRuntime().maxMemory();
    return (long) (most * FULL_SHARE);
  }

  /** Found late, since the management classes cost a small node memory. */
  private MemoryPoolMXBean oldGeneration() {
    if (oldGeneration == null) {
      oldGeneration =
          ManagementFactory.getMemoryPoolMXBeans().stream()
              .filter(pool -> pool.getType() == MemoryType.HEAP)
              .reduce((first, next) -> next.getName().matches(".*(Old|Tenured).*") ? next : first)
              .orElseThrow();
    }
    return oldGeneration;
  }
}
