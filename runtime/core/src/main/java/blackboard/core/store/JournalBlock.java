package blackboard.core.store;

import blackboard.wire.space.Patch;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Some consecutive records of a {@link Journal}, each named by its position there. A record holds a
 * patch, its row's key, and the position of that row's previous record. It refers to no object.
 */
final class JournalBlock {
  private static final int PREVIOUS = 0;
  private static final int PATCH_LENGTH = 8;
  private static final int TREE = 12;
  private static final int HIGH = 16;
  private static final int LOW = 24;
  private static final int ROW = 32;
  static final int HEAD_BYTES = 40;
  private static final ByteBuffer NO_ROOM = ByteBuffer.allocate(0);

  /** The position of its first record. */
  final long start;

  private final ByteBuffer bytes;
  volatile @Nullable JournalBlock next;

  /** A block of one large record hands on the room that the block before it had left. */
  private final ByteBuffer spare;

  /** Makes a journal's first block, which is empty. */
  JournalBlock() {
    this(0, NO_ROOM, NO_ROOM);
  }

  private JournalBlock(long start, ByteBuffer bytes, ByteBuffer spare) {
    this.start = start;
    this.bytes = bytes;
    this.spare = spare;
  }

  /** Makes the next block, for a record that does not fit. At most a sixteenth is wasted. */
  JournalBlock follow(long position, int recordBytes, int usualBytes) {
    int at = index(position);
    ByteBuffer rest = at == bytes.capacity() ? spare : bytes.slice(at, bytes.capacity() - at);
    if (recordBytes <= rest.capacity()) {
      return new JournalBlock(position, rest, NO_ROOM);
    }
    return recordBytes > usualBytes / 16
        ? new JournalBlock(position, ByteBuffer.allocate(recordBytes), rest)
        : new JournalBlock(position, ByteBuffer.allocate(usualBytes), NO_ROOM);
  }

  boolean hasRoom(long position, int recordBytes) {
    return position - start + recordBytes <= bytes.capacity();
  }

  void write(long position, long previous, RowKey key, byte[] patch, int offset, int length) {
    int at = index(position);
    bytes
        .putLong(at + PREVIOUS, previous)
        .putInt(at + PATCH_LENGTH, length)
        .putInt(at + TREE, key.tree())
        .putLong(at + HIGH, key.high())
        .putLong(at + LOW, key.low())
        .putLong(at + ROW, key.row())
        .put(at + HEAD_BYTES, patch, offset, length);
  }

  long previous(long position) {
    return bytes.getLong(index(position) + PREVIOUS);
  }

  /** The position of the journal's next record. */
  long after(long position) {
    return position + HEAD_BYTES + bytes.getInt(index(position) + PATCH_LENGTH);
  }

  RowKey key(long position) {
    int at = index(position);
    return new RowKey(
        bytes.getInt(at + TREE),
        bytes.getLong(at + HIGH),
        bytes.getLong(at + LOW),
        bytes.getLong(at + ROW));
  }

  byte[] patch(long position) {
    var patch = new byte[bytes.getInt(index(position) + PATCH_LENGTH)];
    bytes.get(index(position) + HEAD_BYTES, patch);
    return patch;
  }

  void undo(long position, byte[] row) {
    Patch.undoInPlace(row, bytes.array(), bytes.arrayOffset() + index(position) + HEAD_BYTES);
  }

  private int index(long position) {
    return (int) (position - start);
  }
}
