package blackboard.core.log;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/**
 * How far a node's log has got, as kept outside its folder. Releases up to 0.5.0 wrote only the
 * mark, and the rest is then 0.
 *
 * @param bootId the folder's. A log only grows, so a copy that has a related one and ends before
 *     the position is old.
 */
record Witness(Mark end, long bootId, long position) {
  private static final int MARK_BYTES = Integer.BYTES + 2 * Long.BYTES;
  private static final int BYTES = MARK_BYTES + 2 * Long.BYTES;

  byte[] encode() {
    return ByteBuffer.allocate(BYTES)
        .putInt(Frames.VERSION)
        .putLong(end.salt())
        .putLong(end.offset())
        .putLong(bootId)
        .putLong(position)
        .array();
  }

  static Optional<Witness> decode(byte[] encoded) {
    ByteBuffer bytes = ByteBuffer.wrap(Arrays.copyOf(encoded, BYTES));
    if (encoded.length < MARK_BYTES || bytes.getInt() != Frames.VERSION) {
      return Optional.empty();
    }
    var end = new Mark(bytes.getLong(), bytes.getLong());
    return Optional.of(new Witness(end, bytes.getLong(), bytes.getLong()));
  }

  boolean isReachedBy(Mark segmentEnd) {
    return end.salt() == segmentEnd.salt() && end.offset() <= segmentEnd.offset();
  }

  boolean isFromEarlierRelease() {
    return bootId == 0;
  }
}
