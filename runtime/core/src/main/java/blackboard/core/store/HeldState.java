package blackboard.core.store;

import java.util.TreeMap;

/**
 * A frozen state whose memory is counted until it is closed. Any thread may use it. Closing it too
 * early or never only miscounts, since the collector decides what is freed.
 */
public final class HeldState implements AutoCloseable {
  private final HeldStates all;
  private final Store store;

  /** It has the parts of this generation and earlier ones, unless they were dropped before it. */
  final long generation;

  // The lock of the whole list guards these.
  Purpose purpose;
  long bytes;

  /** Its charged parts, summed by the generation of the oldest held state that has them too. */
  final TreeMap<Long, Long> bytesByOldest = new TreeMap<>();

  /** While a list of drops is sorted, this sums those whose oldest holder is this state. */
  long sortedBytes;

  HeldState(HeldStates all, Store store, Purpose purpose) {
    this.all = all;
    this.store = store;
    this.purpose = purpose;
    generation = store.generation();
  }

  public Store store() {
    return store;
  }

  /** The heap that it keeps, and that neither a newer held state nor the live store does. */
  public long bytes() {
    synchronized (all) {
      return bytes;
    }
  }

  public Purpose purpose() {
    synchronized (all) {
      return purpose;
    }
  }

  public void holdFor(Purpose other) {
    all.repurpose(this, other);
  }

  /** Adds memory that its holder keeps beside it, and that goes when it is closed. */
  public void addOwnBytes(long more) {
    all.addOwnBytes(this, more);
  }

  public boolean isClosed() {
    return !all.has(this);
  }

  /** It may be closed again. */
  @Override
  public void close() {
    all.close(this);
  }
}
