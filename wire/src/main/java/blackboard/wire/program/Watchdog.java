package blackboard.wire.program;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * The one thread that looks for tasks that have overrun. It reads a thread's clocks only after
 * seeing the same task twice, so short tasks never pay for them.
 */
final class Watchdog {
  private static final long TICK_NANOS = 50_000_000;

  /** Switching checks on or off recompiles a program, so they stay on in case more tasks loop. */
  private static final int CHECKING_TICKS = 200;

  private static final Queue<Watched> THREADS = new ConcurrentLinkedQueue<>();
  private static final Map<ProgramLoader, Integer> TICKS_LEFT =
      Collections.synchronizedMap(new WeakHashMap<>());
  private static final AtomicBoolean STARTED = new AtomicBoolean();

  private static final AtomicInteger BUDGETS = new AtomicInteger();

  private Watchdog() {}

  static Budget newBudget() {
    if (BUDGETS.incrementAndGet() % 256 == 0) {
      THREADS.removeIf(watched -> !watched.thread.isAlive());
    }
    var watched = new Watched();
    THREADS.add(watched);
    return watched.budget;
  }

  static void watch(ProgramLoader program) {
    TICKS_LEFT.put(program, 0);
    if (!STARTED.getAndSet(true)) {
      Thread.ofPlatform().name("task-watchdog").daemon().start(Watchdog::run);
    }
  }

  private static void run() {
    while (true) {
      LockSupport.parkNanos(TICK_NANOS);
      THREADS.forEach(Watched::look);
      TICKS_LEFT.replaceAll((program, ticks) -> {
        if (ticks == 1) {
          program.setChecking(false);
        }
        return Math.max(0, ticks - 1);
      });
    }
  }

  /** Switches on the checks of only the program that this thread is in. */
  private static void startChecks(Thread thread) {
    List<String> loaders =
        Arrays.stream(thread.getStackTrace()).map(StackTraceElement::getClassLoaderName).toList();
    List<ProgramLoader> programs;
    synchronized (TICKS_LEFT) {
      programs = new ArrayList<>(TICKS_LEFT.keySet());
    }
    for (ProgramLoader program : programs) {
      if (loaders.contains(program.getName())) {
        program.setChecking(true);
        TICKS_LEFT.put(program, CHECKING_TICKS);
      }
    }
  }

  /** Loaded on first use, since the management classes slow a small node's start. */
  private static final class Clocks {
    static final ThreadMXBean THREAD = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  }

  private static final class Watched {
    final Thread thread = Thread.currentThread();
    final Budget budget = new Budget();
    long piece;
    long startCpuNanos = -1;
    long startAllocated;

    void look() {
      long running = budget.running();
      if (running == 0 || running != piece) {
        piece = running;
        startCpuNanos = -1;
        return;
      }
      // A virtual thread has no clock of its own, so it is held to the wall clock.
      long cpuNanos =
          thread.isVirtual()
              ? System.nanoTime()
              : Clocks.THREAD.getThreadCpuTime(thread.threadId());
      long allocated = Clocks.THREAD.getThreadAllocatedBytes(thread.threadId());
      if (startCpuNanos == -1) {
        startCpuNanos = cpuNanos;
        startAllocated = allocated;
      } else if (cpuNanos - startCpuNanos > Budget.CPU_MILLIS * 1_000_000) {
        stop("it ran for more than " + Budget.CPU_MILLIS / 1000 + " s of processor time");
      } else if (fillsTheHeap(allocated - startAllocated)) {
        stop("it was about to fill the node's memory");
      }
    }

    private static boolean fillsTheHeap(long allocated) {
      var runtime = Runtime.getRuntime();
      long most = runtime.maxMemory();
      return allocated > most / 2 && runtime.totalMemory() - runtime.freeMemory() > most * 0.8;
    }

    private void stop(String reason) {
      budget.stop(piece, reason);
      startChecks(thread);
    }
  }
}
