package blackboard.program;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * Limits one thread's time in a program's code. Java cannot stop a thread, so a loaded program
 * stops itself: its loops and methods call {@link #check} once the {@link Watchdog} asks them to.
 */
public final class Budget {
  /** The processor time that one task may use. Time spent paused or waiting does not count. */
  public static final long CPU_MILLIS = 5_000;

  private static final ThreadLocal<Budget> CURRENT = ThreadLocal.withInitial(Watchdog::newBudget);
  private static final VarHandle CALL;

  static {
    try {
      CALL = MethodHandles.lookup().findVarHandle(Budget.class, "call", long.class);
    } catch (ReflectiveOperationException e) {
      throw new ExceptionInInitializerError(e);
    }
  }

  /** Thrown inside a program's code that has overrun. That code cannot catch it. */
  public static final class Exceeded extends VirtualMachineError {
    Exceeded(String message) {
      super(message);
    }
  }

  private record Verdict(long call, String reason) {}

  /** Rises at each outermost begin and end, so it is odd while a program's code runs. */
  private long call;

  /** What a piece may allocate before it is first weighed, if less than usual. */
  volatile long unweighedBytes = Long.MAX_VALUE;

  private int depth;
  private volatile @Nullable Verdict verdict;

  Budget() {}

  public static Budget current() {
    return CURRENT.get();
  }

  /** How many tasks of this process were stopped for the memory that they held. */
  public static int hoardersStopped() {
    return Watchdog.hoardersStopped();
  }

  /** Waits, for two seconds at most, until the pieces that run now on any thread have ended. */
  public static void awaitRunningTasks() {
    Watchdog.awaitRunningTasks();
  }

  /** Starts a piece of a program's code. Pieces may nest; the outermost one has the budget. */
  public void begin() {
    if (depth++ == 0) {
      CALL.setOpaque(this, call + 1);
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
    Verdict verdict = budget.verdict;
    if (verdict != null && verdict.call == budget.call) {
      throw new Exceeded(verdict.reason);
    }
  }

  /** The piece that runs now, or 0. Any thread may ask. */
  long running() {
    long now = (long) CALL.getOpaque(this);
    return now % 2 == 1 ? now : 0;
  }

  /** Makes the checks throw for as long as that piece runs. */
  void stop(long piece, String reason) {
    verdict = new Verdict(piece, reason);
  }
}
