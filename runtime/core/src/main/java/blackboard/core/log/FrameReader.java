package blackboard.core.log;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads a run of {@link Frames} from a file, and stops at the first that is not whole. */
final class FrameReader {
  private static final int SEARCH_BYTES = 64 << 10;

  private final Disk.File file;
  private final long salt;
  private final long endOffset;
  private final ByteBuffer ahead;
  private long offset;

  /** Reads from {@code offset} up to {@code endOffset}, {@code aheadBytes} at a time. */
  FrameReader(Disk.File file, long salt, long offset, long endOffset, int aheadBytes) {
    this.file = file;
    this.salt = salt;
    this.offset = offset;
    this.endOffset = endOffset;
    this.ahead = ByteBuffer.allocate(Math.clamp(endOffset - offset, 0, aheadBytes)).limit(0);
  }

  /** The end of the last good frame. */
  long offset() {
    return offset;
  }

  /** The next payload, or null at the end or at damage. */
  byte @Nullable [] next() {
    ByteBuffer head = ByteBuffer.allocate(Frames.HEAD_BYTES);
    long payloadOffset = offset + Frames.HEAD_BYTES;
    if (payloadOffset > endOffset || !fill(offset, head)) {
      return null;
    }
    int length = head.getInt(0);
    int checksum = head.getInt(4);
    if (head.getInt(8) != Frames.seal(salt, offset, length, checksum)
        || length < 0
        || length > endOffset - payloadOffset) {
      return null;
    }
    byte[] payload = new byte[length];
    if (!fill(payloadOffset, ByteBuffer.wrap(payload))
        || checksum != Frames.checksum(payload, length)) {
      return null;
    }
    offset = payloadOffset + length;
    return payload;
  }

  /** Whether a whole frame lies anywhere after the one at which reading has stopped. */
  boolean hasFrameFurtherOn() {
    ByteBuffer window = ByteBuffer.allocate(SEARCH_BYTES + Frames.HEAD_BYTES);
    for (long from = offset + 1; from < endOffset; from += SEARCH_BYTES) {
      file.read(from, window.clear());
      for (int at = 0; at + Frames.HEAD_BYTES <= window.position(); at++) {
        int seal = Frames.seal(salt, from + at, window.getInt(at), window.getInt(at + 4));
        if (window.getInt(at + 8) == seal
            && new FrameReader(file, salt, from + at, endOffset, 0).next() != null) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean fill(long from, ByteBuffer into) {
    takeAhead(into);
    if (into.remaining() > ahead.capacity() / 2) {
      file.read(from + into.position(), into);
    } else if (into.hasRemaining()) {
      file.read(from + into.position(), ahead.clear());
      ahead.flip();
      takeAhead(into);
    }
    return !into.hasRemaining();
  }

  private void takeAhead(ByteBuffer into) {
    int count = Math.min(ahead.remaining(), into.remaining());
    into.put(ahead.slice(ahead.position(), count));
    ahead.position(ahead.position() + count);
  }
}
