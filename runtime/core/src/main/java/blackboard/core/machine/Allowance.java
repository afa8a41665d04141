package blackboard.core.machine;

/**
 * The sizes to which a replica may grow while nothing else on its node does. Sizes, unlike free
 * bytes, stay true however far a follower is behind its leader.
 *
 * @param quotaBytes past this, clients' writes are refused and tasks that grow it wait
 * @param spareBytes past this, no task may grow it
 * @param mostBytes past this, its node has no room for any space's tuples
 * @param lastBytes past this, not even a restore may grow it
 * @param node the node that allows no more, if it is a follower's; otherwise 0
 * @param diskIsShort whether what is left of the disk must be kept for calls that free some
 */
public record Allowance(
    long quotaBytes,
    long spareBytes,
    long mostBytes,
    long lastBytes,
    int node,
    boolean diskIsShort) {
  private static final long PLENTY = Long.MAX_VALUE / 4;
  public static final Allowance UNLIMITED = new Allowance(PLENTY, PLENTY, PLENTY, PLENTY, 0, false);

  /** What both allow. */
  public Allowance and(Allowance other) {
    return new Allowance(
        Math.min(quotaBytes, other.quotaBytes),
        Math.min(spareBytes, other.spareBytes),
        Math.min(mostBytes, other.mostBytes),
        Math.min(lastBytes, other.lastBytes),
        quotaBytes <= other.quotaBytes ? node : other.node,
        diskIsShort || other.diskIsShort);
  }

  /** With room for a size that was reserved, whatever else has filled the node since. */
  public Allowance withRoomFor(long sizeBytes) {
    return new Allowance(
        quotaBytes,
        spareBytes,
        Math.max(mostBytes, sizeBytes),
        Math.max(lastBytes, sizeBytes),
        node,
        diskIsShort);
  }

  public Allowance at(int follower) {
    return new Allowance(quotaBytes, spareBytes, mostBytes, lastBytes, follower, diskIsShort);
  }

  public Allowance withDisk(boolean isShort) {
    return new Allowance(quotaBytes, spareBytes, mostBytes, lastBytes, node, isShort);
  }
}
