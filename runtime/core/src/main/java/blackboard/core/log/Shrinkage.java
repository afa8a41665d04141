package blackboard.core.log;

/**
 * How far a replica's state has shrunk since its checkpoint. Rows go in entries that are too small
 * to call for a new one, so they would stay on the disk, and each start would load them again. All
 * sizes are of the heap, since a file says little of what its rows take there.
 */
final class Shrinkage {
  /** This is 0 until the state has been loaded. */
  private long stateBytes;

  private long savedBytes;

  /** The most that a start passes through. */
  private long peakBytes;

  // The same two, once the checkpoint that is being written counts.
  private long nextSavedBytes;
  private long nextPeakBytes;

  void note(long bytes) {
    stateBytes = bytes;
    peakBytes = Math.max(peakBytes, bytes);
    nextPeakBytes = Math.max(nextPeakBytes, bytes);
  }

  /** The state has been loaded from its checkpoint. */
  void loaded(long bytes) {
    stateBytes = bytes;
    savedBytes = bytes;
    peakBytes = bytes;
  }

  /** The size is 0 for a leader's image, which is measured as it is loaded. */
  void beginCheckpoint(long bytes) {
    nextSavedBytes = bytes;
    nextPeakBytes = bytes;
  }

  void adoptCheckpoint() {
    savedBytes = nextSavedBytes;
    peakBytes = nextPeakBytes;
  }

  long stateBytes() {
    return stateBytes;
  }

  /** What a start would hold for a while, beyond the present state. */
  long passingBytes() {
    return stateBytes == 0 ? 0 : Math.max(0, peakBytes - stateBytes);
  }

  /** Whether a checkpoint would free more than it writes, and more than so many bytes. */
  boolean hasHalved(long leastBytes) {
    return stateBytes > 0 && savedBytes - stateBytes > Math.max(stateBytes, leastBytes);
  }
}
