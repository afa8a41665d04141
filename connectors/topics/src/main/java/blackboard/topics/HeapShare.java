package blackboard.topics;

import java.util.Map;

/**
 * What a reader may hold of each partition, so that all of a topic's fit in its heap. The shares
 * are fixed, since partitions can wait for each other, and none may starve meanwhile.
 */
record HeapShare(long heapBytes, int partitions) {
  static final int MOST_BATCH_BYTES = 1 << 20;

  /** Two batches wait, and one is also held as tuples and as their encoding. */
  private static final int HEAP_PER_BATCH_BYTE = 32;

  /** Kafka's limits count compressed bytes, so only a count bounds what one poll unpacks. */
  private static final long HEAP_PER_POLLED_RECORD = 32 << 20;

  /**
   * A paused partition keeps the whole reply that brought its records, in each of two consumers.
   */
  private static final int HEAP_PER_FETCHED_BYTE = 8;

  /** Records that are too large for their partitions' shares have this much between them. */
  static final long OVERSIZED_BYTES = Runtime.getRuntime().maxMemory() / 16;

  static HeapShare among(int partitions) {
    return new HeapShare(Runtime.getRuntime().maxMemory(), partitions);
  }

  int batchBytes() {
    return Math.clamp(heapBytes / HEAP_PER_BATCH_BYTE / partitions, 1, MOST_BATCH_BYTES);
  }

  /** For a consumer of many partitions. A broker sends one batch however low the limits are. */
  Map<String, String> consumerSettings() {
    int fetchBytes = Math.clamp(heapBytes / HEAP_PER_FETCHED_BYTE / partitions, 1, 50 << 20);
    return Map.of(
        "fetch.max.bytes", String.valueOf(fetchBytes),
        "max.poll.records", String.valueOf(Math.clamp(heapBytes / HEAP_PER_POLLED_RECORD, 1, 500)));
  }
}
