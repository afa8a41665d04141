package blackboard.program.budget;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits one thread's time in a program's code. Java cannot stop a thread, so a loaded program
 * stops itself: its loops and methods call {@link #check} once the {@link Watchdog} asks them to.
 */
public final class Budget {
  /** The processor time that one task may use. Time spent paused or waiting does not count. */
  public static final long CPU_MILLIS = 5_000;

  /** A piece that runs on so long after its verdict is in a call that has no checks. */
  static final long STUCK_NANOS = 5_000_000_000L;

  private static final ThreadLocal<Budget> CURRENT = ThreadLocal.withInitial(Watchdog::newBudget);
  private static final VarHandle CALL;

  static {
    try {
      CALL = MethodHandles.lookup().findVarHandle(Budget.class, "call", long.class);
    } catch (ReflectiveOperationException e) {
      throw new ExceptionInInitializerError(e);
    }
  }

  /** Thrown inside a program's code that has passed a limit. That code cannot catch it. */
  public static final class Exceeded extends VirtualMachineError {
    /** The message says which limit. */
    public Exceeded(String message) {
      super(message);
    }
  }

  /** Rises at each outermost begin and end, so it is odd while a program's code runs. */
  private long call;

  /** What a piece may allocate before it is first weighed, if less than usual. */
  volatile long unweighedBytes = Long.MAX_VALUE;

  /** The watchdog reads it only for a piece that has run for a while. */
  boolean repeatable;

  /** All that other threads have used for this one's pieces. */
  final AtomicLong helpersNanos = new AtomicLong();

  final AtomicLong helpersBytes = new AtomicLong();

  /** Whose piece this thread is helping with. */
  private @Nullable Budget helped;

  private int depth;
  private volatile @Nullable StopReason verdict;
  private volatile Retrial.@Nullable Terms trial;

  Budget() {}

  public static Budget current() {
    return CURRENT.get();
  }

  /** How many tasks of this process were stopped for the memory that they held. */
  public static int hoardersStopped() {
    return Watchdog.HOARDERS_STOPPED.get();
  }

  /** Rises at least every 25 ms or so, while any program's code runs. */
  public static int pulse() {
    return Watchdog.TICKS.get();
  }

  /** Whether a piece that was stopped for memory is being run again. */
  public static boolean isJudgingMemory() {
    return Retrial.isUnderWay();
  }

  /** From now on, this process keeps some memory that no program's code can take. */
  public static void keepReserve() {
    Reserve.keep();
  }

  /** What of the heap is kept so. It is free to all other code. */
  public static long reserveBytes() {
    return Reserve.bytes();
  }

  /** The threads whose pieces were told to stop some seconds ago, and still run. */
  public static List<Thread> stuckThreads() {
    return Watchdog.threadsThatIgnore(STUCK_NANOS);
  }

  /** Whether a piece may have helpers. They would blur whose memory is whose. */
  public static boolean mayBeShared() {
    return !HeapGauge.IS_SMALL && !Retrial.isUnderWay();
  }

  /**
   * Does work for another thread's piece, which must wait for it. That piece pays for it, and a
   * verdict on either stops both.
   */
  public void help(Budget owner, Runnable work) {
    Thread thread = Thread.currentThread();
    long startNanos = Watched.cpuNanosOf(thread);
    long startBytes = Watched.allocatedBy(thread);
    helped = owner;
    begin(owner.repeatable);
    try {
      work.run();
    } finally {
      end();
      helped = null;
      owner.helpersNanos.addAndGet(Watched.cpuNanosOf(thread) - startNanos);
      owner.helpersBytes.addAndGet(Watched.allocatedBy(thread) - startBytes);
      StopReason last = verdict;
      if (last != null && last.piece() == call - 1 && !owner.isStopped()) {
        owner.stop(new StopReason(owner.running(), last.reason(), last.nanos(), last.memory()));
      }
    }
  }

  /** Runs a piece that changes nothing, and again if another's memory may have stopped it. */
  public <T extends @Nullable Object> T run(Supplier<T> piece) {
    try {
      beginRepeatable();
      try {
        return piece.get();
      } finally {
        end();
      }
    } catch (RuntimeException | Error failure) {
      Retrial retrial = retrial(failure);
      if (retrial == null) throw failure;
      return retrial.decide(
          () -> run(piece),
          () -> {
            throw failure;
          });
    }
  }

  /** For the piece that has just ended with this failure; null unless that was for memory. */
  public @Nullable Retrial retrial(Throwable failure) {
    if (depth > 0) return null;
    if (failure instanceof StackOverflowError) JdkInitializers.runOnce();
    StopReason last = verdict;
    StopReason.Memory memory = last != null && last.piece() == call - 1 ? last.memory() : null;
    if (memory == null && failure instanceof OutOfMemoryError) {
      Watchdog.HOARDERS_STOPPED.incrementAndGet();
      memory = new StopReason.Memory(0, Watchdog.heldByOthers(this), true);
    }
    return memory == null ? null : new Retrial(this, memory, trialOf(call - 1));
  }

  /** Waits, for two seconds at most, until the pieces that run now on any thread have ended. */
  public static void awaitRunningTasks() {
    Watchdog.awaitRunningTasks();
  }

  /** Starts a piece of a program's code. Pieces may nest; the outermost one has the budget. */
  public void begin() {
    begin(false);
  }

  /** The same, for a caller that asks for a {@link #retrial} if the piece fails. */
  public void beginRepeatable() {
    begin(true);
  }

  private void begin(boolean mayRepeat) {
    if (depth++ == 0) {
      repeatable = mayRepeat;
      CALL.setOpaque(this, call + 1);
      Watchdog.wakeIfDozing();
    }
  }

  /**
   * Has this thread's pieces weighed once they have allocated so much, for a thread that is one of
   * many which may all hoard at once.
   */
  public void weighAfter(long bytes) {
    unweighedBytes = bytes;
  }

  /** Ends a piece, and belongs in a {@code finally}. It never throws. */
  public void end() {
    if (--depth == 0) {
      CALL.setOpaque(this, call + 1);
    }
  }

  /**
   * One step of a program's code.
   *
   * @throws Exceeded if the piece that this thread runs has overrun
   */
  public static void check() {
    Budget budget = current();
    budget.throwIfStopped();
    if (budget.helped != null) {
      budget.helped.throwIfStopped();
    }
  }

  private void throwIfStopped() {
    StopReason last = verdict;
    if (last != null && last.piece() == running()) {
      throw new Exceeded(last.reason());
    }
  }

  /** Rises with each piece. Any thread may ask. */
  long calls() {
    return (long) CALL.getOpaque(this);
  }

  /** The piece that runs now, or 0. Any thread may ask. */
  long running() {
    long now = calls();
    return now % 2 == 1 ? now : 0;
  }

  /** Makes the checks throw for as long as that piece runs. */
  void stop(StopReason given) {
    verdict = given;
  }

  boolean isStopped() {
    return hasIgnoredFor(0);
  }

  boolean hasIgnoredFor(long nanos) {
    StopReason last = verdict;
    return last != null && last.piece() == running() && System.nanoTime() - last.nanos() >= nanos;
  }

  long nextPiece() {
    return call + 1;
  }

  void tryNext(Retrial.Terms terms) {
    trial = terms;
  }

  Retrial.@Nullable Terms trialOf(long piece) {
    Retrial.Terms last = trial;
    return last != null && last.piece() == piece ? last : null;
  }
}
