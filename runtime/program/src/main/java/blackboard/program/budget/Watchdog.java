package blackboard.program.budget;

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

/** The one thread that looks for pieces of programs' code that have overrun. */
public final class Watchdog {
  private static final long TICK_NANOS = 25_000_000;

  /** A long task is looked at more often, since it can fill a heap at gigabytes a second. */
  private static final long CLOSE_TICK_NANOS = 2_000_000;

  /**
   * After so many ticks without a piece it dozes, until one begins. Most nodes of a large cluster
   * run none, and on shared hosts each waking of a core delays the neighbours.
   */
  private static final int IDLE_TICKS = 40;

  /** The {@link Reserve} must be touched now and then, or the collector would free it. */
  private static final long DOZE_NANOS = 500_000_000;

  /** Switching checks on or off recompiles a program, so they stay on in case more tasks loop. */
  private static final int CHECKING_TICKS = 400;

  /** They go off at once for a task that has run this long, and is within its limits. */
  private static final long CHECKED_NANOS = 200_000_000;

  private static final Queue<Watched> THREADS = new ConcurrentLinkedQueue<>();
  private static final Map<ProgramLoader, Integer> TICKS_LEFT =
      Collections.synchronizedMap(new WeakHashMap<>());
  private static final AtomicBoolean STARTED = new AtomicBoolean();
  private static final Thread THREAD =
      Thread.ofPlatform().name("task-watchdog").daemon().unstarted(Watchdog::run);

  /**
   * Threads that have ended must be swept away soon. They are held only weakly, but ZGC's young
   * collections keep all that a weak reference leads to.
   */
  private static final int THREADS_SWEPT_PER_BUDGET = 16;

  private static final AtomicInteger BUDGETS_UNTIL_SWEEP = new AtomicInteger();

  private static final int BYTES_PER_GLANCE = 64 << 10;
  private static final int INTS_PER_CACHE_LINE = 16;
  private static final int COUNTERS = 64;

  /**
   * Bytes since a glance, by thread. Finding the thread's budget would cost more than allocating.
   */
  private static final int[] ALLOCATED = new int[COUNTERS * INTS_PER_CACHE_LINE];

  static final AtomicInteger HOARDERS_STOPPED = new AtomicInteger();
  static final AtomicInteger TICKS = new AtomicInteger();
  private static final long MAX_AWAIT_NANOS = 2_000_000_000;

  private static final String TOO_LONG =
      "it ran for more than " + Budget.CPU_MILLIS / 1000 + " s of processor time";

  private static final Object LOOKING = new Object();
  private static volatile long usedBytesAtLastLook;

  private static volatile boolean isDozing;

  // Only the watchdog's thread uses these.
  private static long callsSeen;
  private static int idleTicks;

  private Watchdog() {}

  static Budget newBudget() {
    if (BUDGETS_UNTIL_SWEEP.decrementAndGet() <= 0) {
      THREADS.removeIf(watched -> !watched.thread().isAlive());
      BUDGETS_UNTIL_SWEEP.set(THREADS.size() / THREADS_SWEPT_PER_BUDGET);
    }
    var watched = new Watched();
    THREADS.add(watched);
    return watched.budget;
  }

  static int threadCount() {
    return THREADS.size();
  }

  public static void watch(ProgramLoader program) {
    TICKS_LEFT.put(program, 0);
    if (!STARTED.getAndSet(true)) {
      THREAD.start();
    }
  }

  /**
   * On a small heap, a program's code calls this before all that may take about this much memory.
   */
  public static void allocating(int bytes) {
    int counter = ((int) Thread.currentThread().threadId() & (COUNTERS - 1)) * INTS_PER_CACHE_LINE;
    ALLOCATED[counter] += bytes;
    if (ALLOCATED[counter] > BYTES_PER_GLANCE) {
      ALLOCATED[counter] = 0;
      glance();
    }
  }

  static void wake() {
    LockSupport.unpark(THREAD);
  }

  static void wakeIfDozing() {
    if (isDozing) {
      isDozing = false;
      wake();
    }
  }

  /** Called by whichever thread first misses the {@link Reserve}. The others wait here. */
  public static void reserveIsSpent() {
    synchronized (LOOKING) {
      if (Reserve.isSpent()) {
        THREADS.forEach(Watched::look);
        MemoryJudge.stopAll(THREADS);
        startChecksOfStopped();
        Reserve.forget();
      }
    }
  }

  static long heldByOthers(Budget own) {
    synchronized (LOOKING) {
      return MemoryJudge.heldByOthers(own, THREADS);
    }
  }

  static List<Thread> threadsThatIgnore(long nanos) {
    return THREADS.stream()
        .filter(watched -> watched.budget.hasIgnoredFor(nanos))
        .map(watched -> watched.thread())
        .toList();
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
          // The first look starts the clocks of a piece that is new.
          THREADS.forEach(Watched::look);
          look();
          usedBytesAtLastLook = HeapGauge.usedBytes();
        }
      }
    }
    Budget.check();
  }

  private static boolean hasHeapMoved() {
    return Math.abs(HeapGauge.usedBytes() - usedBytesAtLastLook) > HeapGauge.BYTES / 16;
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
    TICKS.incrementAndGet();
    reserveIsSpent();
    Reserve.renew();
    boolean longTask = look() || Retrial.isUnderWay();
    boolean dozes = mayDoze(longTask);
    LockSupport.parkNanos(dozes ? DOZE_NANOS : longTask ? CLOSE_TICK_NANOS : TICK_NANOS);
    if (!longTask) {
      TICKS_LEFT.replaceAll(Watchdog::countDown);
    }
  }

  /** The flag goes up a tick early, so that a piece which misses it is seen by that tick. */
  private static boolean mayDoze(boolean longTask) {
    long calls = 0;
    boolean isBusy = longTask;
    for (Watched watched : THREADS) {
      calls += watched.budget.calls();
      isBusy |= watched.budget.running() != 0;
    }
    synchronized (TICKS_LEFT) {
      isBusy |= TICKS_LEFT.values().stream().anyMatch(ticks -> ticks > 0);
    }
    idleTicks = isBusy || calls != callsSeen ? 0 : Math.min(idleTicks, IDLE_TICKS) + 1;
    callsSeen = calls;
    boolean wasFlagged = isDozing;
    isDozing = idleTicks >= IDLE_TICKS;
    return wasFlagged && isDozing;
  }

  /** Returns whether any piece that can be stopped has run since the last look. */
  private static boolean look() {
    synchronized (LOOKING) {
      boolean longTask = false;
      for (Watched watched : THREADS) {
        if (watched.look() && !watched.budget.hasIgnoredFor(Budget.STUCK_NANOS)) {
          longTask = true;
          if (watched.cpuNanos > Budget.CPU_MILLIS * 1_000_000 && !watched.budget.isStopped()) {
            watched.budget.stop(new StopReason(watched.piece, TOO_LONG, System.nanoTime(), null));
          }
        }
      }
      if (longTask) {
        MemoryJudge.weigh(THREADS);
      }
      startChecksOfStopped();
      if (longTask) spareSoundTasks();
      return longTask;
    }
  }

  /** Checks slow a tight loop down tens of times, which could take a sound task past its limit. */
  private static void spareSoundTasks() {
    if (THREADS.stream().anyMatch(it -> it.timed && it.cpuNanos > CHECKED_NANOS)
        && THREADS.stream().noneMatch(it -> it.budget.isStopped())
        && !Retrial.isUnderWay()) {
      TICKS_LEFT.replaceAll((program, ticks) -> countDown(program, Math.min(1, ticks)));
    }
  }

  private static void startChecksOfStopped() {
    for (Watched watched : THREADS) {
      if (watched.budget.isStopped()) {
        startChecks(watched.thread());
      }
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
}
