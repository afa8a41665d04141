package blackboard.net;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/** The bytes that a connection has yet to write, held as the senders' own arrays. */
final class SendQueue {
  private final ArrayDeque<byte[]> parts = new ArrayDeque<>(4);
  private int sentOfFirst;
  private long sizeBytes;

  void add(byte[] part) {
    if (part.length > 0) {
      parts.add(part);
      sizeBytes += part.length;
    }
  }

  long sizeBytes() {
    return sizeBytes;
  }

  /** Copies as many of the first bytes as fit, leaving them queued. */
  void copyTo(ByteBuffer target) {
    int skip = sentOfFirst;
    for (byte[] part : parts) {
      if (!target.hasRemaining()) {
        return;
      }
      target.put(part, skip, Math.min(part.length - skip, target.remaining()));
      skip = 0;
    }
  }

  void drop(int bytes) {
    sizeBytes -= bytes;
    sentOfFirst += bytes;
    while (!parts.isEmpty() && sentOfFirst >= parts.element().length) {
      sentOfFirst -= parts.remove().length;
    }
  }

  void clear() {
    parts.clear();
    sentOfFirst = 0;
    sizeBytes = 0;
  }
}
