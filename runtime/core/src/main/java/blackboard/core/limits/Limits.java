package blackboard.core.limits;

/**
 * The bounds on a host's memory and patience.
 *
 * @param beatMillis how often a node tells those that share its groups that it is alive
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

  public Limits {
    HostTimings.require(
        0 < beatMillis && beatMillis <= crowdedBeatMillis,
        "a large cluster beats no faster than a small one");
    HostTimings.require(
        silentBeats > HostTimings.OVERDUE_BEATS, "a beat is overdue before its node is given up");
    HostTimings.require(
        silentBeats * beatMillis <= HostTimings.MOST_PATIENCE_MILLIS,
        "patience starts below its limit");
  }

  /** Limits in proportion to a heap. */
  public static Limits forHeap(long heapBytes) {

    return new Limits(
        HostTimings.PROMPT_BEAT_MILLIS,
        heapBytes < 128 << 20 ? HostTimings.CROWDED_BEAT_MILLIS : HostTimings.PROMPT_BEAT_MILLIS,
        5,
        Math.clamp(heapBytes / 128, 256 << 10, 16 << 20),
        Math.clamp(heapBytes / 32, 1L << 20, 128L << 20),
        Math.clamp(heapBytes / 16, 1L << 20, 512L << 20));
  }
}
