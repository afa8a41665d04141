package blackboard.program;

import blackboard.api.Keys;
import blackboard.wire.Digests;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Input;
import blackboard.wire.space.Key;
import java.security.MessageDigest;

/**
 * How keys are identified and spread over partitions. Stored data depends on every detail of it.
 *
 * @param end the end of a range of keys, or 0 if they are hashed
 */
record Keying<K>(Class<K> type, long end) implements Keys<K> {
  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(Digests::sha256);

  boolean isInteger() {
    return type == Long.class || type == Integer.class;
  }

  Key key(Object raw) {
    if (!type.isInstance(raw)) {
      throw new IllegalArgumentException("the key " + raw + " is not a " + type.getSimpleName());
    }
    if (isInteger()) {
      return new Key(((Number) raw).longValue(), 0);
    }
    var digest = new Input(SHA_256.get().digest(Codec.of(type).encode(type.cast(raw))));
    return new Key(digest.fixedLong(), digest.fixedLong());
  }

  int partitionOf(long high, int partitions) {
    if (end == 0) {
      // A full mix, so that keys in any arithmetic pattern spread evenly and independently.
      long hash = (high ^ (high >>> 32)) * 0x9e3779b97f4a7c15L;
      hash = (hash ^ (hash >>> 29)) * 0xbf58476d1ce4e5b9L;
      return (int) Math.unsignedMultiplyHigh(hash, partitions);
    }
    if (high < 0 || high >= end) {
      throw new IllegalArgumentException("the key " + high + " is outside 0 to " + (end - 1));
    }
    boolean mayOverflow = end > 1L << 32;
    return (int) (mayOverflow ? high / Math.ceilDiv(end, partitions) : high * partitions / end);
  }

  /** Enough of the keying with this description to find a key's partition. */
  static Keying<Long> placing(String described) {
    boolean ranged = described.startsWith("ranged(");
    return new Keying<>(
        Long.class,
        ranged ? Long.parseLong(described, "ranged(".length(), described.length() - 1, 10) : 0);
  }

  String describe() {
    return end == 0 ? "hashed(" + Shapes.describe(type) + ")" : "ranged(" + end + ")";
  }
}
