package blackboard.core.limits;

/**
 * The bounds on a host's memory and patience.
 *
 * @param beatMillis how often a node tells each connected peer that it is alive
 * @param crowdedBeatMillis the same in a large cluster
 * @param silentBeats how many beats a peer may miss before it counts as unreachable
 * @param windowBytes what a leader sends to one follower of one group ahead of its acknowledgements
 * @param queueBytes the most that waits in any one place: a socket, the disk's queue, the mailboxes
 * @param retainBytes the entries that all leaders together keep in memory for slow followers
 */
public record Limits(
    int beatMillis,
    int crowdedBeatMillis,
    int silentBeats,
    int windowBytes,
    long queueBytes,
    long retainBytes) {

  /** Limits in proportion to a heap. */
  public static Limits forHeap(long heapBytes) {
    // Many nodes this small share a machine by the hundred, and each gets its turn less often.
    return new Limits(
        200,
        heapBytes < 128 << 20 ? 500 : 200,
        5,
        Math.clamp(heapBytes / 128, 256 << 10, 16 << 20),
        Math.clamp(heapBytes / 32, 1L << 20, 128L << 20),
        Math.clamp(heapBytes / 16, 1L << 20, 512L << 20));
  }
}
