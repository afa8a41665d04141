package blackboard.core.log;

import blackboard.wire.Group;
import java.nio.ByteBuffer;

/**
 * What precedes an entry's body in its frame. It has a fixed size, so that the body is written from
 * the caller's own array.
 *
 * <pre>tag:1  space:4  partition:4  index:8  term:8  kind:1</pre>
 */
record EntryHead(Group group, long index, long term, int kind) {
  static final byte TAG = 0;
  static final int BYTES = 26;

  byte[] encode() {
    return ByteBuffer.allocate(BYTES)
        .put(TAG)
        .putInt(group.space())
        .putInt(group.partition())
        .putLong(index)
        .putLong(term)
        .put((byte) kind)
        .array();
  }

  static boolean starts(byte[] payload) {
    return payload.length >= BYTES && payload[0] == TAG;
  }

  static EntryHead decode(byte[] payload) {
    ByteBuffer bytes = ByteBuffer.wrap(payload, 1, BYTES - 1);
    Group group = new Group(bytes.getInt(), bytes.getInt());
    return new EntryHead(group, bytes.getLong(), bytes.getLong(), Byte.toUnsignedInt(bytes.get()));
  }
}
