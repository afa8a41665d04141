package blackboard.core.agent;

/**
 * Has a node make do with its first leads of a busy space until their code is compiled. Cold
 * batches take ten times as long, and several at once also keep the compiler off the cores.
 */
final class FirstLeads {
  private static final int COMPILING_BEATS = 10;

  /** Leaders that work less than this in a beat would not be compiled by waiting. */
  private static final long BUSY_NANOS = 100_000_000;

  private int beatsLed;
  private long busyNanos;

  /**
   * Whether the node may ask for further leads in this beat.
   *
   * @param nowBusyNanos how long it has worked as a leader in the space, ever
   */
  boolean beat(boolean leadsAny, long nowBusyNanos) {
    boolean isBusy = nowBusyNanos - busyNanos >= BUSY_NANOS;
    busyNanos = nowBusyNanos;
    if (!leadsAny || beatsLed >= COMPILING_BEATS) {
      return true;
    }
    beatsLed++;
    return !isBusy;
  }
}
