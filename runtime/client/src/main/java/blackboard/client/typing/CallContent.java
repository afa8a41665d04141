package blackboard.client.typing;

import static java.nio.charset.StandardCharsets.UTF_8;

import blackboard.wire.Digests;
import blackboard.wire.codec.Output;
import blackboard.wire.space.Key;
import blackboard.wire.space.Tuple;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/** Hashes what a call asks. */
public final class CallContent {
  private final MessageDigest digest = Digests.sha256();
  private final ByteBuffer number = ByteBuffer.allocate(Long.BYTES);

  public CallContent(String verb) {
    add(verb);
  }

  public CallContent add(long value) {
    digest.update(number.putLong(0, value).array());
    return this;
  }

  public CallContent add(String text) {
    if (!Output.canSpell(text)) {
      // No length is negative, so this is no other text's beginning.
      add(~text.length());
      text.chars().forEach(this::add);
      return this;
    }
    byte[] bytes = text.getBytes(UTF_8);
    return add(bytes, bytes.length);
  }

  public CallContent add(byte[] bytes, int length) {
    add(length);
    digest.update(bytes, 0, length);
    return this;
  }

  public CallContent add(Tuple tuple) {
    return add(tuple.type()).add(tuple.bytes(), stableLength(tuple));
  }

  public Key finish() {
    var hash = ByteBuffer.wrap(digest.digest());
    return new Key(hash.getLong(), hash.getLong());
  }

  /**
   * A tuple's length without its trailing zeros. A field added by an upgrade defaults to zeros, so
   * this is the same for a call that is repeated across one.
   */
  public static int stableLength(Tuple tuple) {
    int length = tuple.bytes().length;
    while (length > 0 && tuple.bytes()[length - 1] == 0) length--;
    return length;
  }
}
