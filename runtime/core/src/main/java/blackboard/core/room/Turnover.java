package blackboard.core.room;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the memory that all of a node's old versions hold. It is a clock that counts the bytes
 * which newer versions have replaced, and a version expires by it as it does by time. So nothing
 * has to be handed back when a version or a whole replica goes. Any thread may use it.
 */
public final class Turnover {
  private final long keptBytes;
  private final AtomicLong replacedBytes = new AtomicLong();

  public Turnover(long keptBytes) {
    this.keptBytes = keptBytes;
  }

  /** Counts more bytes as replaced, and returns the new reading. */
  public long advance(long bytes) {
    return replacedBytes.addAndGet(bytes);
  }

  /** Whether more has been replaced since a reading than may be kept. */
  public boolean hasExpired(long reading) {
    return replacedBytes.get() - reading > keptBytes;
  }
}
