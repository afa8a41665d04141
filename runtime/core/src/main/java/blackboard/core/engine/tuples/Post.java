package blackboard.core.engine.tuples;

/** The channels to the other partitions. What is sent commits with the batch that sent it. */
public interface Post {
  void send(int partition, ParcelView parcel);

  /** Letters are sent even when the channel is full, since they are what frees other work. */
  void send(int partition, Letter letter);

  /** Letters do not fill a chunk, so a large one must end it. */
  void endChunk(int partition);

  boolean isFull(int partition);

  /** Whether a partition has said that it is short of room. If not, its channel empties unaided. */
  default boolean isPressed(int partition) {
    return false;
  }

  /**
   * Whether a partition has run out of room on other nodes than this one's. Growth on the same
   * nodes is charged here.
   */
  default boolean isOutOfRoom(int partition) {
    return false;
  }

  /** Whether a partition is out of room, but could bear so much that may make room there. */
  default boolean suitsTrial(int partition, long bytes) {
    return false;
  }

  /** Whether a source, such as a rule, may send it more of that now. */
  default boolean allowsTrial(int partition, String source) {
    return false;
  }

  default void noteTrial(int partition, String source, long bytes) {}

  /** Whether a partition has stopped answering. This asks it, so call again to learn more. */
  default boolean isUnreachable(int partition) {
    return false;
  }

  default LoanRoom loanRoom() {
    return LoanRoom.UNBOUNDED;
  }

  /** How much a partition may be sent before it has had a chance to say that it is out of room. */
  default long burstBytes(int partition) {
    return Long.MAX_VALUE;
  }
}
