package blackboard.node.process;

import blackboard.core.room.Remedy;
import blackboard.program.Budget;
import blackboard.wire.memory.Account;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * A check on the node's account, which holds estimates and knows nothing of programs' classes or of
 * an application that embeds the node. It says when the heap is full all the same. Only a
 * collection tells live data from garbage, so it asks for one when the old generation looks full.
 */
final class HeapBudget {
  /** Below this share of the whole heap, no generation can be full. */
  private static final double SURELY_ROOMY_SHARE = 0.45;

  private static final long LOOK_GAP_NANOS = 10_000_000;

  /** How many times its own length a collection is followed by none, by what it found. */
  private static final int GAP_WHEN_ROOMY = 5;

  private static final int GAP_WHEN_FULL = 30;

  private final Executor background;
  private final AtomicBoolean looking = new AtomicBoolean();
  private volatile long nextLookNanos = System.nanoTime();
  private volatile Optional<String> full = Optional.empty();

  // Only the thread that has set `looking` uses these.
  private @Nullable MemoryPoolMXBean oldGeneration;
  private long nextCollectionNanos = System.nanoTime();

  HeapBudget(Executor background) {
    this.background = background;
    Budget.keepReserve();
  }

  /**
   * The latest verdict. Asking starts another look, so the heap is watched as closely as it is
   * written to, and an idle node does nothing. Any thread may call this.
   */
  Optional<String> full() {
    long now = System.nanoTime();
    if (now - nextLookNanos >= 0) {
      nextLookNanos = now + LOOK_GAP_NANOS;
      if ((full.isPresent() || !surelyRoomy()) && looking.compareAndSet(false, true)) {
        background.execute(this::look);
      }
    }
    return full;
  }

  private void look() {
    long start = System.nanoTime();
    if (!looksFull()) {
      full = Optional.empty();
    } else if (start - nextCollectionNanos >= 0) {
      int hoarders = Budget.hoardersStopped();
      Budget.awaitRunningTasks();
      collect(hoarders);
    }
    looking.set(false);
  }

  private void collect(int hoardersBefore) {
    long start = System.nanoTime();
    System.gc();
    Optional<String> found = looksFull() ? Optional.of(reason()) : Optional.empty();
    long end = System.nanoTime();
    if (found.isPresent() && full.isEmpty()) {
      Budget.awaitRunningTasks();
      if (Budget.hoardersStopped() != hoardersBefore || Budget.isJudgingMemory()) {
        // What a runaway task held is free again, and no reason to refuse others. Look once more.
        return;
      }
    }
    full = found;
    nextCollectionNanos =
        end + (end - start) * (found.isPresent() ? GAP_WHEN_FULL : GAP_WHEN_ROOMY);
  }

  private static boolean surelyRoomy() {
    Runtime runtime = Runtime.getRuntime();
    return runtime.totalMemory() - runtime.freeMemory() < runtime.maxMemory() * SURELY_ROOMY_SHARE;
  }

  private boolean looksFull() {
    MemoryUsage usage = oldGeneration().getUsage();
    return usage.getUsed() - Budget.reserveBytes() > limitBytes(usage);
  }

  private String reason() {
    MemoryUsage usage = oldGeneration().getUsage();
    return "its memory is full (%d MiB held, %d MiB allowed); %s"
        .formatted(usage.getUsed() >> 20, limitBytes(usage) >> 20, Remedy.USUAL);
  }

  private static long limitBytes(MemoryUsage usage) {
    long allowed = Account.forHeap(Runtime.getRuntime().maxMemory()).limitBytes();
    // An old generation of fixed size must keep room for what a young collection promotes.
    return usage.getMax() > 0 ? Math.min(allowed, usage.getMax() * 7 / 8) : allowed;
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
