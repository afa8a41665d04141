package blackboard.net;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import tlschannel.BufferAllocator;

/**
 * What one loop's TLS connections share. The library gives its buffers back after each call, so
 * that an idle connection holds none, and would make new ones for the next.
 */
final class TlsBuffers implements BufferAllocator {
  /** A call needs three, and they come in four sizes. */
  private static final int MOST_KEPT = 12;

  private final List<ByteBuffer> kept = new ArrayList<>();
  private final ByteBuffer records;

  TlsBuffers(int recordsBytes) {
    records = ByteBuffer.allocateDirect(recordsBytes);
  }

  /** For the records of one write. Each has 16 KB, and would else be a packet by itself. */
  ByteBuffer records() {
    return records.clear();
  }

  @Override
  public ByteBuffer allocate(int size) {
    for (int i = kept.size() - 1; i >= 0; i--) {
      if (kept.get(i).capacity() == size) {
        return kept.remove(i).clear();
      }
    }
    return ByteBuffer.allocate(size);
  }

  @Override
  public void free(ByteBuffer buffer) {
    if (kept.size() == MOST_KEPT) {
      kept.removeFirst();
    }
    kept.add(buffer);
  }
}
