package blackboard.core.log;

import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A file that says how far the log is known to be synced, so that damage before that point is not
 * taken for a write torn by a power cut. Good frames after a bad one would not tell, since a disk
 * may keep any of its unsynced writes.
 *
 * <p>It is written after each sync of the log, so it is never ahead. A node with peers leaves its
 * sync to the kernel, since they repair whatever it has lost.
 */
final class SyncedMark {
  static final String NAME = "synced";
  static final long SALT = NAME.hashCode();

  private final Disk disk;
  private final ByteBuffer scratch = ByteBuffer.allocate(64);
  private Disk.@Nullable File file;
  private boolean durable;

  /** Whether each write is synced. Any thread may set it. */
  volatile boolean exact;

  SyncedMark(Disk disk) {
    this.disk = disk;
  }

  /** The position in the file, which must exist; empty if it is damaged. */
  static Optional<Long> read(Disk disk) {
    return Blobs.readFile(disk, NAME, SALT)
        .filter(bytes -> bytes.length == Long.BYTES)
        .map(bytes -> ByteBuffer.wrap(bytes).getLong());
  }

  void write(long position) {
    write(position, exact);
  }

  void write(long position, boolean sync) {
    try {
      if (file == null) {
        file = disk.open(NAME);
      }
      var frames = new FrameWriter(file, SALT, 0, scratch);
      frames.add(Frames.NO_BYTES, ByteBuffer.allocate(Long.BYTES).putLong(position).array());
      frames.flush();
      if (!durable) {
        // Without the file, a start must take any torn tail with good frames in it for damage.
        file.sync();
        disk.syncNames();
        durable = true;
      } else if (sync) {
        file.sync();
      }
    } catch (Disk.FullException _) {
      // It stays behind until there is room.
    }
  }

  void close() {
    if (file != null) {
      file.close();
    }
  }
}
