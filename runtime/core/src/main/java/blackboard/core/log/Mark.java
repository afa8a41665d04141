package blackboard.core.log;

import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * A point in one history of the log. A segment's salt is random, and only the process that drew it
 * ever appends to that segment, so no other history has the same mark.
 */
record Mark(long salt, long offset) {
  static final Mark START = new Mark(0, 0);

  private static final int WITNESS_BYTES = Integer.BYTES + 2 * Long.BYTES;

  byte[] toWitness() {
    return ByteBuffer.allocate(WITNESS_BYTES)
        .putInt(Frames.VERSION)
        .putLong(salt)
        .putLong(offset)
        .array();
  }

  static Optional<Mark> ofWitness(byte[] witness) {
    ByteBuffer bytes = ByteBuffer.wrap(witness);
    return witness.length == WITNESS_BYTES && bytes.getInt() == Frames.VERSION
        ? Optional.of(new Mark(bytes.getLong(), bytes.getLong()))
        : Optional.empty();
  }
}
