package blackboard.core.log;

import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A file that says how far the log is known to be synced, so that damage before that point is not
 * taken for a write torn by a power cut. Good frames after a bad one would not tell, since a disk
 * may keep any of its unsynced writes.
 *
 * <p>It is written after each sync of the log, so it is never ahead. It is synced before anything
 * is acknowledged, so it covers all of that. It lies within one sector, which a power cut leaves
 * either old or new.
 */
final class SyncedMark {
  static final String NAME = "synced";
  static final long SALT = NAME.hashCode();

  private final Disk disk;
  private final ByteBuffer scratch = ByteBuffer.allocate(64);
  private Disk.@Nullable File file;
  private boolean named;

  SyncedMark(Disk disk) {
    this.disk = disk;
  }

  /** The position in the file, which must exist; empty if it is damaged. */
  static Optional<Long> read(Disk disk) {
    return Blobs.readFile(disk, NAME, SALT)
        .filter(bytes -> bytes.length == Long.BYTES)
        .map(bytes -> ByteBuffer.wrap(bytes).getLong());
  }

  static byte[] encode(long position) {
    return ByteBuffer.allocate(Long.BYTES).putLong(position).array();
  }

  void write(long position) {
    if (file == null) {
      file = disk.open(NAME);
    }
    var frames = new FrameWriter(file, SALT, 0, scratch);
    frames.add(Frames.NO_BYTES, encode(position));
    frames.flush();
    file.sync();
    if (!named) {
      // The start may have had no room to create it.
      disk.syncNames();
      named = true;
    }
  }

  void close() {
    if (file != null) {
      file.close();
    }
  }
}
