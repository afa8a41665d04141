package blackboard.core.mesh;

/**
 * Counts how often a link has lately stopped delivering for a moment. TCP hides a lost packet, but
 * not the time that it waits before sending it again. The count is only shown to operators.
 */
final class LinkStalls {
  /** Linux waits at least 200 ms, of which two receipts may see a beat less. */
  static final int LEAST_MILLIS = 150;

  /** A sound link loses a packet now and then. */
  private static final int LOSSY_COUNT = 3;

  private final RecentCount begun = new RecentCount();
  private long heldMillis;
  private boolean wasAwaited;
  private boolean isPaused;

  void tick(int millis) {
    begun.tick(millis);
  }

  /** Takes a receipt, as {@link Delivery#stalls} has read it. */
  void note(boolean isAwaited, boolean moves, int awakeMillis, long roundTripMillis) {
    // A frame may have left just before the first receipt that lacks it, so the time starts there.
    heldMillis = wasAwaited && isAwaited && !moves ? heldMillis + awakeMillis : 0;
    wasAwaited = isAwaited;
    boolean wasPaused = isPaused && heldMillis > 0;
    isPaused = wasPaused || heldMillis - roundTripMillis >= LEAST_MILLIS;
    if (isPaused && !wasPaused) {
      begun.add();
    }
  }

  boolean isPaused() {
    return isPaused;
  }

  boolean areFrequent() {
    return count() >= LOSSY_COUNT;
  }

  int count() {
    return begun.count();
  }
}
