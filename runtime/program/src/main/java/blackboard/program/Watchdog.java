package blackboard.program;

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
  private static final long TICK_NANOS = 25_000_000;

  /** A long task is looked at more often, since it can fill a heap at gigabytes a second. */
  private static final long CLOSE_TICK_NANOS = 2_000_000;

  /** Switching checks on or off recompiles a program, so they stay on in case more tasks loop. */
  private static final int CHECKING_TICKS = 400;

  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  private static final Queue<Watched> THREADS = new ConcurrentLinkedQueue<>();
  private static final Map<ProgramLoader, Integer> TICKS_LEFT =
      Collections.synchronizedMap(new WeakHashMap<>());
  private static final AtomicBoolean STARTED = new AtomicBoolean();

  private static final AtomicInteger BUDGETS = new AtomicInteger();

  /** A task can fill a heap this small between two ticks, so tasks keep watch themselves. */
  static final boolean HEAP_IS_SMALL = HEAP_BYTES < 256 << 20;

  private static final int BYTES_PER_GLANCE = 64 << 10;
  private static final int INTS_PER_CACHE_LINE = 16;
  private static final int COUNTERS = 64;

  /**
   * Bytes since a glance, by thread. Finding the thread's budget would cost more than allocating.
   */
  private static final int[] ALLOCATED = new int[COUNTERS * INTS_PER_CACHE_LINE];

  private static final AtomicInteger HOARDERS_STOPPED = new AtomicInteger();
  private static final long MAX_AWAIT_NANOS = 2_000_000_000;

  private static final Object LOOKING = new Object();
  private static volatile long usedBytesAtLastLook;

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

  /**
   * On a small heap, a program's code calls this before all that may take about this much memory.
   */
  static void allocating(int bytes) {
    int counter = ((int) Thread.currentThread().threadId() & (COUNTERS - 1)) * INTS_PER_CACHE_LINE;
    ALLOCATED[counter] += bytes;
    if (ALLOCATED[counter] > BYTES_PER_GLANCE) {
      ALLOCATED[counter] = 0;
      glance();
    }
  }

  static int hoardersStopped() {
    return HOARDERS_STOPPED.get();
  }

  static void awaitRunningTasks() {
    long start = System.nanoTime();
    for (Watched watched : THREADS) {
      long piece = watched.budget.running();
      while (piece != 0
          && watched.budget.running() == piece
          && System.nanoTime() - start < MAX_AWAIT_NANOS) {
        LockSupport.parkNanos(CLOSE_TICK_NANOS);
      }
    }
  }

  private static void glance() {
    if (hasHeapMoved()) {
      // A look can be slow, the first above all, and the other tasks must not fill the heap
      // meanwhile.
      synchronized (LOOKING) {
        if (hasHeapMoved()) {
          THREADS.forEach(Watched::lookClosely);
          usedBytesAtLastLook = usedBytes();
        }
      }
    }
    Budget.check();
  }

  private static boolean hasHeapMoved() {
    return Math.abs(usedBytes() - usedBytesAtLastLook) > HEAP_BYTES / 16;
  }

  private static long usedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  private static void run() {
    while (true) {
      try {
        tick();
      } catch (OutOfMemoryError _) {
        // A task has filled the heap. It gets the same error, and later tasks still need watching.
        LockSupport.parkNanos(TICK_NANOS);
      }
    }
  }

  private static void tick() {
    boolean longTask = false;
    for (Watched watched : THREADS) {
      longTask |= watched.look();
    }
    LockSupport.parkNanos(longTask ? CLOSE_TICK_NANOS : TICK_NANOS);
    if (!longTask) {
      TICKS_LEFT.replaceAll(Watchdog::countDown);
    }
  }

  private static int countDown(ProgramLoader program, int ticks) {
    if (ticks == 1) {
      program.setChecking(false);
    }
    return Math.max(0, ticks - 1);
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
    long leastUsed;
    long nextWeighing;

    /** Starts the clocks of a task that is seen for the first time, too. */
    synchronized void lookClosely() {
      if (!look()) {
        look();
      }
    }

    /** Returns whether the thread is still in the task that it was in last time. */
    synchronized boolean look() {
      long running = budget.running();
      if (running == 0 || running != piece) {
        piece = running;
        startCpuNanos = -1;
        return false;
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
        leastUsed = usedBytes();
        nextWeighing = Math.min(HEAP_BYTES / 6, budget.unweighedBytes);
      } else if (cpuNanos - startCpuNanos > Budget.CPU_MILLIS * 1_000_000) {
        stop("it ran for more than " + Budget.CPU_MILLIS / 1000 + " s of processor time");
      } else if (holdsTooMuch(allocated - startAllocated)) {
        HOARDERS_STOPPED.incrementAndGet();
        stop("it held more than a sixth of the node's memory");
      }
      return true;
    }

    /**
     * In a full heap the node's own threads may fail first, and so would the next leader's. Only a
     * collection tells a hoard from garbage, so ask for one, but less often each time.
     */
    private boolean holdsTooMuch(long allocated) {
      leastUsed = Math.min(leastUsed, usedBytes());
      if (allocated < nextWeighing || usedBytes() - leastUsed < HEAP_BYTES / 6) {
        return false;
      }
      nextWeighing = allocated + allocated / 2;
      System.gc();
      return usedBytes() - leastUsed > HEAP_BYTES / 6;
    }

    private void stop(String reason) {
      budget.stop(piece, reason);
      startChecks(thread);
    }
  }
}
