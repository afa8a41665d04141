package blackboard.core.engine.tuples;

/** The channels to the other partitions. What is sent commits with the batch that sent it. */
public interface Post {
  void send(int partition, ParcelView parcel);

  /** Letters are sent even when the channel is full, since they are what frees other work. */
  void send(int partition, Letter letter);

  /** Letters do not fill a chunk, so a large one must end it. */
  void endChunk(int partition);

  boolean isFull(int partition);

  /**
   * Whether a partition has run out of room on other nodes than this one's. Growth on the same
   * nodes is charged here.
   */
  default boolean isOutOfRoom(int partition) {
    return false;
  }

  /** How much all of this partition's rounds should have on loan at once. */
  default long borrowableBytes() {
    return Long.MAX_VALUE;
  }

  /** How much a partition may be sent before it has had a chance to say that it is out of room. */
  default long burstBytes(int partition) {
    return Long.MAX_VALUE;
  }
}
