package blackboard.program.budget;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What follows when a piece was stopped for memory, which may have been another's. What it held is
 * what the heap loses as it ends. It runs again, while others that were stopped wait, until it ends
 * well or has been found to blame twice in a row. A piece changes nothing, so it can be repeated.
 */
public final class Retrial {
  /**
   * How a repeated piece is watched.
   *
   * @param usedBytes the heap as it began
   * @param allocatedBytes its thread's count as it began
   * @param blamed whether it was to blame the last time
   */
  record Terms(
      long piece, long usedBytes, long allocatedBytes, long allowedBytes, boolean blamed) {}

  /** A piece that waits for something, or cannot be stopped, loses its turn after so long. */
  private static final long TURN_MILLIS = 2 * Budget.CPU_MILLIS;

  private static final Object TURN = new Object();
  private static volatile @Nullable Budget inTurn;
  private static long turnEndNanos;

  private final Budget budget;
  private final StopReason.Memory memory;
  private final @Nullable Terms last;

  Retrial(Budget budget, StopReason.Memory memory, @Nullable Terms last) {
    this.budget = budget;
    this.memory = memory;
    this.last = last;
  }

  static boolean isUnderWay() {
    return inTurn != null;
  }

  /**
   * Gives the result of one or the other. By now the caller must have let go of all that the piece
   * made.
   *
   * @param again begins with the same piece, and treats its failure in the same way
   */
  public <T extends @Nullable Object> T decide(Supplier<T> again, Supplier<T> failed) {
    long endedNanos = System.nanoTime();
    boolean outermost = takeTurn();
    try {
      long used = HeapGauge.usedBytesCollectedSince(endedNanos);
      boolean blamed =
          memory.liveBytes() - memory.othersBytes() - used > MemoryJudge.ALLOWED_BYTES
              || (memory.ranOut() && memory.othersBytes() < MemoryJudge.MUCH_BYTES);
      if (blamed && last != null && last.blamed()) {
        return failed.get();
      }
      Reserve.renew();
      // With more room each time, a hoard comes to stand out from what others add meanwhile.
      long allowed =
          last == null
              ? MemoryJudge.ALLOWED_BYTES
              : last.allowedBytes() + (blamed ? 0 : MemoryJudge.ALLOWED_BYTES / 4);
      long allocated = Watched.allocatedBy(Thread.currentThread()) + budget.helpersBytes.get();
      budget.tryNext(new Terms(budget.nextPiece(), used, allocated, allowed, blamed));
      Watchdog.wake();
      return again.get();
    } finally {
      if (outermost) {
        endTurn();
      }
    }
  }

  /** Returns false if this thread has it already. */
  private boolean takeTurn() {
    synchronized (TURN) {
      boolean isNew = !budget.equals(inTurn);
      try {
        while (isNew && inTurn != null && System.nanoTime() - turnEndNanos < 0) {
          TURN.wait(100);
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
      inTurn = budget;
      turnEndNanos = System.nanoTime() + TURN_MILLIS * 1_000_000;
      return isNew;
    }
  }

  private void endTurn() {
    synchronized (TURN) {
      if (budget.equals(inTurn)) {
        inTurn = null;
        TURN.notifyAll();
      }
    }
  }
}
