package blackboard.node.process;

import blackboard.core.room.Remedy;
import blackboard.program.budget.Budget;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Use;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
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

  /** The account must fall by this share of its limit, at least, to call a verdict into doubt. */
  private static final int LEAST_FALL_PARTS = 64;

  /** A use is idle while it holds less than this, or less than this share of the limit. */
  private static final long IDLE_BYTES = 256 << 10;

  private static final int IDLE_PARTS = 512;

  /**
   * Why the heap was found full. That is out of date once the account has fallen to {@code
   * staleBytes}, as when a space is dropped, or once one of its suspects is idle.
   *
   * @param suspects the uses that were busy, and may have held more than they had charged
   * @param cleared those whose end has already proved nothing
   */
  private record Verdict(
      String reason, long staleBytes, long fallBytes, Set<Use> suspects, Set<Use> cleared) {}

  private final Executor background;
  private final Account memory;
  private final AtomicBoolean looking = new AtomicBoolean();
  private final HeapPrefault prefault =
      new HeapPrefault(JvmFlags.isTight(Runtime.getRuntime().maxMemory()));
  private volatile long nextLookNanos = System.nanoTime();
  private volatile Optional<Verdict> full = Optional.empty();

  private volatile @Nullable MemoryPoolMXBean oldGeneration;

  // Only the thread that has set `looking` uses this.
  private long nextCollectionNanos = System.nanoTime();

  HeapBudget(Executor background, Account memory) {
    this.memory = memory;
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
      prefault.followGrowth();
      if ((full.isPresent() || !surelyRoomy()) && looking.compareAndSet(false, true)) {
        background.execute(this::look);
      }
    }
    return (isStale() ? judgeAgain() : full).map(Verdict::reason);
  }

  private boolean isStale() {
    return full.filter(verdict ->
            memory.heldBytes() <= verdict.staleBytes()
                || verdict.suspects().stream().anyMatch(this::isIdle))
        .isPresent();
  }

  private boolean isIdle(Use use) {
    return memory.heldBytes(use) < Math.max(IDLE_BYTES, memory.limitBytes() / IDLE_PARTS);
  }

  private Set<Use> busyUses() {
    Set<Use> uses = EnumSet.allOf(Use.class);
    uses.removeIf(this::isIdle);
    return uses;
  }

  /**
   * The caller waits, as a collection would make it anyway. Each time that the account's fall has
   * proved nothing it must fall twice as far, and no suspect is tried twice, so these collections
   * are few.
   */
  private synchronized Optional<Verdict> judgeAgain() {
    Optional<Verdict> last = full;
    if (last.isPresent() && isStale()) {
      Set<Use> cleared = new HashSet<>(last.get().cleared());
      last.get().suspects().stream().filter(this::isIdle).forEach(cleared::add);
      full = judge(2 * last.get().fallBytes(), cleared);
    }
    return full;
  }

  private Optional<Verdict> judge(long leastFallBytes, Set<Use> cleared) {
    long heldBefore = memory.heldBytes();
    Set<Use> suspects = busyUses();
    System.gc();
    long excess = excessBytes();
    if (excess <= 0) return Optional.empty();
    long held = Math.max(heldBefore, memory.heldBytes());
    long fall = Math.max(excess, leastFallBytes);
    suspects.addAll(busyUses());
    suspects.removeAll(cleared);
    return Optional.of(new Verdict(reason(), held - fall, fall, suspects, cleared));
  }

  private void look() {
    long start = System.nanoTime();
    if (excessBytes() <= 0) {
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
    Optional<Verdict> found = judge(memory.limitBytes() / LEAST_FALL_PARTS, Set.of());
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

  private long excessBytes() {
    MemoryUsage usage = oldGeneration().getUsage();
    return usage.getUsed() - Budget.reserveBytes() - limitBytes(usage);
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
    MemoryPoolMXBean found = oldGeneration;
    if (found == null) {
      found =
          ManagementFactory.getMemoryPoolMXBeans().stream()
              .filter(pool -> pool.getType() == MemoryType.HEAP)
              .reduce((first, next) -> next.getName().matches(".*(Old|Tenured).*") ? next : first)
              .orElseThrow();
      oldGeneration = found;
    }
    return found;
  }
}
