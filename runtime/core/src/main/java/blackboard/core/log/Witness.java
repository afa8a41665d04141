package blackboard.core.log;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/**
 * How far a node's log has got, as kept outside its folder. Releases up to 0.5.0 wrote only the
 * mark, and the rest is then 0.
 *
 * @param original that of the folder whose place this one took as an old copy, for as long as
 *     putting that folder back would lose nothing
 */
record Witness(Mark end, Reach own, Reach original) {
  /** The end of what a folder has acknowledged under one boot id. */
  record Reach(long bootId, long position) {
    static final Reach NONE = new Reach(0, 0);

    /** A log only grows, so a related folder that ends earlier is old. */
    boolean outdates(Reach folder) {
      return BootIds.areRelated(bootId, folder.bootId) && position > folder.position;
    }

    /** Only one folder ever writes under a boot id, so this is that one, or as good. */
    boolean isMatchedBy(Reach folder) {
      return bootId != 0 && bootId == folder.bootId && position <= folder.position;
    }
  }

  private static final int MARK_BYTES = Integer.BYTES + 2 * Long.BYTES;
  private static final int BYTES = MARK_BYTES + 4 * Long.BYTES;

  byte[] encode() {
    return ByteBuffer.allocate(BYTES)
        .putInt(Frames.VERSION)
        .putLong(end.salt())
        .putLong(end.offset())
        .putLong(own.bootId())
        .putLong(own.position())
        .putLong(original.bootId())
        .putLong(original.position())
        .array();
  }

  static Optional<Witness> decode(byte[] encoded) {
    ByteBuffer bytes = ByteBuffer.wrap(Arrays.copyOf(encoded, BYTES));
    if (encoded.length < MARK_BYTES || bytes.getInt() != Frames.VERSION) {
      return Optional.empty();
    }
    var end = new Mark(bytes.getLong(), bytes.getLong());
    var own = new Reach(bytes.getLong(), bytes.getLong());
    return Optional.of(new Witness(end, own, new Reach(bytes.getLong(), bytes.getLong())));
  }

  boolean isReachedBy(Mark segmentEnd) {
    return end.salt() == segmentEnd.salt() && end.offset() <= segmentEnd.offset();
  }
}
