package blackboard.core.limits;

/**
 * What one partition may keep queued for each purpose. All of it follows from one size, so that a
 * small node, or the simulator, shrinks the queues together. The times that go with them are in
 * {@link blackboard.wire.space.Timings}.
 *
 * @param queueBytes the size of a plain queue: of calls, of tasks, or of entries not yet committed
 */
public record PartitionLimits(long queueBytes) {
  /** Below this, a batch and a channel's window could not be told apart. */
  private static final int LEAST_QUEUE_BYTES = 16;

  /** What a waiting task is taken to cost in memory. */
  public static final int TASK_BYTES = 64;

  public PartitionLimits {
    if (queueBytes < LEAST_QUEUE_BYTES) {
      throw new IllegalArgumentException(
          "a queue needs %d bytes, not %d".formatted(LEAST_QUEUE_BYTES, queueBytes));
    }
  }

  /** What a batch may write. Several fit among the entries that are not yet committed. */
  public long batchBytes() {
    return Math.min(4 << 20, queueBytes / 4 + 1);
  }

  /** A simulated clock stands still within a batch, so its steps are counted too. */
  public long batchSteps() {
    return 4 + queueBytes / 256;
  }

  /** What a follower leaves unapplied, to apply several entries at once. */
  public long unappliedBytes() {
    return Math.min(512 << 10, queueBytes / 8);
  }

  /** A smaller entry costs a sync and a packet, and its bytes hardly count. */
  public long leastCompressedBytes() {
    return Math.min(8 << 10, queueBytes / 128);
  }

  /** One piece of a partition's image. */
  public int imagePieceBytes() {
    return (int) Math.min(1 << 20, batchBytes());
  }

  /** What may be on its way from one partition to another. It holds more than a batch emits. */
  public long channelBytes() {
    return queueBytes / 2;
  }

  /** How many channels a partition may send on at once unpaced. Only tests have fewer than 16. */
  public long unpacedChannels() {
    return Math.min(16, queueBytes >> 14);
  }

  /** Past this many waiting tasks, a leader takes no trigger from a client, however fast it is. */
  public long backlogTasks() {
    return queueBytes / TASK_BYTES;
  }

  /**
   * Calls are held back to share a batch only until so many bytes wait, long before any is refused.
   */
  public long gatheredCallBytes() {
    return queueBytes / 4;
  }

  /**
   * Calls that wait for keys. They may wait for a lost partition, so others keep their own room.
   */
  public long queuingCallBytes() {
    return queueBytes / 2;
  }

  /** The writes that wait for the next run. It is large, so that a run can fold work. */
  public long inboxBytes() {
    return 4 * queueBytes;
  }

  /** What a search goes through at a time: a few hundred microseconds' worth. */
  public long stretchBytes() {
    return Math.min(queueBytes, 2 << 20);
  }

  /** The events that one batch may add for watches. They share an entry with the largest task. */
  public int batchEventBytes() {
    return Math.clamp(8 * queueBytes, 1 << 20, 48 << 20);
  }
}
