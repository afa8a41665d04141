package blackboard.core.engine.tuples;

/** The channels to the other partitions. What is sent commits with the batch that sent it. */
public interface Post {
  void send(int partition, ParcelView parcel);

  /** Letters are sent even when the channel is full, since they are what frees other work. */
  void send(int partition, Letter letter);

  /** Letters do not fill a chunk, so a large one must end it. */
  void endChunk(int partition);

  boolean isFull(int partition);
}
