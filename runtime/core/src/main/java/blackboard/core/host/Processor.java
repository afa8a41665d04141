package blackboard.core.host;

/**
 * How a node's threads have lately fared on its processors.
 *
 * @param stretchPercent the time for which they ran or waited to, against the time for which they
 *     ran
 * @param stolenPercent the share of the time in which the machine or the process stood still
 * @param busyPercent the share of the node's cores that they used
 * @param isIdle whether they did too little for a loss to matter
 */
public record Processor(int stretchPercent, int stolenPercent, int busyPercent, boolean isIdle) {
  public static final Processor IDLE = new Processor(100, 0, 0, true);
}
