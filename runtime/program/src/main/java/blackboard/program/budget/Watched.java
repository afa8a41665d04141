package blackboard.program.budget;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.util.Objects;

/**
 * One thread that runs programs' code, and what its piece has used. Its clocks are read only once
 * the same piece has been seen twice, so short ones never pay for them. The {@link Watchdog}'s lock
 * guards it.
 */
final class Watched {
  private static final long UNKNOWN = -1;
  private static final long LONGEST_SAMPLE_NANOS = 500_000_000;

  /** Stands for any thread that has ended and been collected. */
  private static final Thread GONE = new Thread(null, null, "gone", 0, false);

  /** A virtual thread that has ended still holds its task, and so perhaps a large write. */
  private final WeakReference<Thread> thread = new WeakReference<>(Thread.currentThread());

  final Budget budget = new Budget();
  long piece;

  /** Whether the piece has been seen twice, so that what follows is known. */
  boolean timed;

  long cpuNanos;
  long allocatedBytes;

  /** The heap's lowest level while the piece ran. */
  long leastUsedBytes;

  /** How far the heap may rise above that. */
  long allowedBytes;

  long nextWeighingBytes;
  long allocatedAtWeighing;

  private long startCpuNanos;
  private long runnableNanos;
  private long lastSampleNanos;

  /** The thread's count from before its piece, or from as early in it as is known. */
  private long startAllocated = UNKNOWN;

  private long lastAllocated = UNKNOWN;

  Thread thread() {
    return Objects.requireNonNullElse(thread.get(), GONE);
  }

  static long allocatedBy(Thread thread) {
    return Clocks.THREAD.getThreadAllocatedBytes(thread.threadId());
  }

  static long cpuNanosOf(Thread thread) {
    return Clocks.THREAD.getThreadCpuTime(thread.threadId());
  }

  private long allocated() {
    return allocatedBy(thread()) + budget.helpersBytes.get();
  }

  /** Returns whether the thread is still in the piece that it was in last time. */
  boolean look() {
    long running = budget.running();
    if (running == 0 || running != piece) {
      piece = running;
      timed = false;
      allocatedBytes = 0;
      // A retrial must know all that others may hold, even in pieces that have only just begun.
      long before = lastAllocated;
      lastAllocated = Retrial.isUnderWay() ? allocated() : UNKNOWN;
      startAllocated = running == 0 ? lastAllocated : before;
      return false;
    }
    long cpu =
        (thread().isVirtual() ? sampledNanos() : cpuNanosOf(thread())) + budget.helpersNanos.get();
    long allocated = allocated();
    lastAllocated = allocated;
    if (!timed) {
      start(cpu, allocated);
    }
    cpuNanos = cpu - startCpuNanos;
    allocatedBytes = allocated - startAllocated;
    return true;
  }

  /**
   * A virtual thread has no clock of its own, so it is charged for the times that it is found
   * runnable. A long gap between two looks means that the whole process was paused.
   */
  private long sampledNanos() {
    long now = System.nanoTime();
    if (timed && thread().getState() == Thread.State.RUNNABLE) {
      runnableNanos += Math.min(now - lastSampleNanos, LONGEST_SAMPLE_NANOS);
    }
    lastSampleNanos = now;
    return runnableNanos;
  }

  /** The most that a piece on this thread can hold by now, as far as is known. */
  long mostHeldBytes() {
    return startAllocated == UNKNOWN ? 0 : Math.max(0, allocated() - startAllocated);
  }

  /** Whether it can be run again, and has not been yet. */
  boolean mayStopOnSuspicion() {
    return budget.repeatable && budget.trialOf(piece) == null;
  }

  private void start(long cpu, long allocated) {
    Retrial.Terms trial = budget.trialOf(piece);
    timed = true;
    startCpuNanos = cpu;
    if (trial != null || startAllocated == UNKNOWN) {
      startAllocated = trial == null ? allocated : trial.allocatedBytes();
    }
    leastUsedBytes = trial == null ? HeapGauge.usedBytes() : trial.usedBytes();
    allowedBytes = trial == null ? MemoryJudge.ALLOWED_BYTES : trial.allowedBytes();
    nextWeighingBytes =
        trial == null ? Math.min(allowedBytes, budget.unweighedBytes) : allowedBytes;
    allocatedAtWeighing = 0;
  }

  /** Loaded on first use, since the management classes slow a small node's start. */
  private static final class Clocks {
    static final ThreadMXBean THREAD = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  }
}
