package blackboard.program.budget;

import java.util.Collection;
import java.util.List;

/**
 * Chooses the pieces to stop for memory. In a full heap the node's own threads may fail first, and
 * so would the next leader's. The heap does not say who filled it, so this stops all that may have,
 * and each one's {@link Retrial} finds out. The {@link Watchdog}'s lock guards it.
 */
final class MemoryJudge {
  /** What one piece may hold. */
  static final long ALLOWED_BYTES = HeapGauge.BYTES / 6;

  /** A piece that has allocated less is no suspect. */
  static final long MUCH_BYTES = HeapGauge.BYTES / 64;

  /** Past this, pieces hold too much together, though each may be within its limit. */
  private static final long CROWDED_BYTES = HeapGauge.BYTES / 5 * 4;

  /** What a piece holds this long after its verdict is not about to be freed. */
  private static final long UNWINDING_NANOS = 2_000_000_000;

  private static final String HOARDED = "it held more than a sixth of the node's memory";
  private static final String RAN_OUT = "the node's memory ran out";

  private MemoryJudge() {}

  /** Only a collection tells a hoard from garbage, so it asks for one, but less often each time. */
  static void weigh(Collection<Watched> all) {
    List<Watched> going = all.stream().filter(one -> one.timed && !one.budget.isStopped()).toList();
    long used = HeapGauge.usedBytes();
    going.forEach(one -> one.leastUsedBytes = Math.min(one.leastUsedBytes, used));
    List<Watched> due =
        going.stream()
            .filter(one -> one.allocatedBytes >= one.nextWeighingBytes && hasOutgrown(one, used))
            .toList();
    if (due.isEmpty() && !looksCrowded(going)) {
      return;
    }
    long live = HeapGauge.liveBytes();
    due.forEach(one -> one.nextWeighingBytes = one.allocatedBytes + one.allocatedBytes / 2);
    going.forEach(one -> one.allocatedAtWeighing = one.allocatedBytes);
    List<Watched> outgrown = due.stream().filter(one -> hasOutgrown(one, live)).toList();
    if (outgrown.isEmpty() && live <= CROWDED_BYTES) {
      return;
    }
    // Where many run, each may hold little.
    long much = Math.min(MUCH_BYTES, ALLOWED_BYTES / (2L * going.size()));
    for (Watched one : going) {
      if (outgrown.contains(one) || (one.mayStopOnSuspicion() && one.allocatedBytes >= much)) {
        stop(one, HOARDED, new StopReason.Memory(live, heldByOthers(one.budget, all), false));
      }
    }
  }

  /**
   * For when the {@link Reserve} is spent. Even a piece that has only just been seen may be why.
   */
  static void stopAll(Collection<Watched> all) {
    long live = HeapGauge.collectedBytes();
    // One request that could never fit spends it too, and only that piece is to blame.
    boolean full = live > CROWDED_BYTES;
    for (Watched one : all) {
      if (one.piece != 0 && !one.budget.isStopped()) {
        stop(one, RAN_OUT, new StopReason.Memory(live, heldByOthers(one.budget, all), full));
      }
    }
  }

  /** The most that the other pieces hold, and may soon let go. */
  static long heldByOthers(Budget own, Collection<Watched> all) {
    return all.stream()
        .filter(one -> !one.budget.equals(own) && !one.budget.hasIgnoredFor(UNWINDING_NANOS))
        .mapToLong(Watched::mostHeldBytes)
        .sum();
  }

  private static boolean hasOutgrown(Watched one, long usedBytes) {
    return usedBytes - one.leastUsedBytes > one.allowedBytes;
  }

  private static boolean looksCrowded(List<Watched> going) {
    long unweighed =
        going.stream().mapToLong(one -> one.allocatedBytes - one.allocatedAtWeighing).sum();
    return unweighed >= HeapGauge.BYTES / 16
        && HeapGauge.survivingBytes()
            > Math.max(CROWDED_BYTES, HeapGauge.lastLiveBytes() + 2 * MUCH_BYTES);
  }

  private static void stop(Watched one, String reason, StopReason.Memory memory) {
    Watchdog.HOARDERS_STOPPED.incrementAndGet();
    one.budget.stop(new StopReason(one.piece, reason, System.nanoTime(), memory));
  }
}
