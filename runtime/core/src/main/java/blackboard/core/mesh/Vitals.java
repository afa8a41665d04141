package blackboard.core.mesh;

import blackboard.wire.codec.Since;

/**
 * How a node has lately fared, as its beats tell others.
 *
 * @param roundTripMillis to the nearer half of its partners
 * @param stretchPercent how long its work takes with its waits for a core, against the time that it
 *     needs on one
 * @param limps whether it is so much slower than its partners that it should lead nothing
 * @param takesLeads whether it has the health and the spare time to lead for one that limps
 * @param stolenPercent the share of the time in which its machine or its process stood still
 * @param busyLeads how many of the groups that it leads have work, or may have
 * @param cores 0 until the upgrade is finalized
 */
public record Vitals(
    int roundTripMillis,
    int syncMillis,
    int stretchPercent,
    boolean limps,
    boolean takesLeads,
    @Since(7) int stolenPercent,
    @Since(7) int busyLeads,
    @Since(7) int cores) {
  public static final Vitals UNKNOWN = new Vitals(0, 0, 100, false, false, 0, 0, 0);

  /** With a sync that has yet to finish, if that has already taken longer than the others. */
  Vitals withSyncWait(int millis) {
    return millis <= syncMillis
        ? this
        : new Vitals(
            roundTripMillis,
            millis,
            stretchPercent,
            limps,
            takesLeads,
            stolenPercent,
            busyLeads,
            cores);
  }
}
