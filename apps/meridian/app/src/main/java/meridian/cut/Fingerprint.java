package meridian.cut;

import blackboard.wire.Digests;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/** The start of a SHA-256. Unlike a hash code, it does not let small edits cancel out. */
public final class Fingerprint {
  private final MessageDigest digest = Digests.sha256();
  private final ByteBuffer buffer = ByteBuffer.allocate(4096);

  public Fingerprint add(long value) {
    if (!buffer.hasRemaining()) {
      flush();
    }
    buffer.putLong(value);
    return this;
  }

  public Fingerprint add(long[] values) {
    add(values.length);
    for (long value : values) {
      add(value);
    }
    return this;
  }

  public Fingerprint add(int[] values) {
    add(values.length);
    for (int value : values) {
      add(value);
    }
    return this;
  }

  public Fingerprint add(byte[] bytes) {
    add(bytes.length);
    flush();
    digest.update(bytes);
    return this;
  }

  public long finish() {
    flush();
    return ByteBuffer.wrap(digest.digest()).getLong();
  }

  private void flush() {
    digest.update(buffer.flip());
    buffer.clear();
  }
}
