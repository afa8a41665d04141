package blackboard.core.mesh;

import java.util.Arrays;
import java.util.OptionalInt;

/**
 * How long one link's round trips take. The median shows a slow link at once. Lost packets leave
 * the median alone, although a run waits for the slowest message, so the upper quartile counts too.
 */
final class RoundTrips {
  /** These are some three seconds of beats. Among fewer, lost packets would come and go. */
  private static final int REMEMBERED = 64;

  /** More than this on top of twice the shortest means that a round trip has stood in a queue. */
  private static final long QUEUE_NANOS = 20_000_000;

  /** The shortest creeps up by this with each beat, so that it follows a longer way in minutes. */
  private static final long CREEP_NANOS = 10_000;

  private final Durations sinceCheckup = new Durations();
  private final int[] recentMillis = new int[REMEMBERED];
  private int next;
  private long shortestNanos = Long.MAX_VALUE / 4;

  /**
   * Notes one round trip.
   *
   * @param wasHeldUpHere whether this node was late in reading the beat, which says nothing of loss
   */
  void add(long nanos, boolean wasHeldUpHere) {
    sinceCheckup.add(nanos);
    shortestNanos = Math.clamp(nanos, 0, shortestNanos + CREEP_NANOS);
    if (!wasHeldUpHere) {
      recentMillis[next] = Math.clamp(nanos / 1_000_000, 0, Integer.MAX_VALUE);
      next = (next + 1) % REMEMBERED;
    }
  }

  boolean isLate(long nanos) {
    return nanos > 2 * shortestNanos + QUEUE_NANOS;
  }

  /** Gives nothing if no beat has come since the last call, unless beats had been slow before. */
  OptionalInt takeMillis() {
    OptionalInt median = sinceCheckup.takeMedian();
    int[] sorted = recentMillis.clone();
    Arrays.sort(sorted);
    int quartile = sorted[REMEMBERED * 3 / 4];
    return quartile > median.orElse(0) ? OptionalInt.of(quartile) : median;
  }
}
