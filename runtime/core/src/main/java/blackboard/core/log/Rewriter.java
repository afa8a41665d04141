package blackboard.core.log;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * Makes the files that a start has read durable. Syncing them is not enough: after a failed sync,
 * Linux goes on showing what it could not write, and the next sync succeeds without writing it. So
 * whatever a failed sync may have covered is written again.
 *
 * <p>A power cut at any step loses nothing. A copy takes a file's name only once it is synced, and
 * a write in place changes no byte.
 */
final class Rewriter {
  /** This file exists while a start syncs the folder, so the next knows if that did not succeed. */
  private static final String UNFINISHED_START = "unfinished-start";

  private static final int BUFFER_BYTES = 64 << 10;

  private final Disk disk;
  private final boolean doubtsAll;

  Rewriter(Disk disk, List<String> names) {
    this.disk = disk;
    doubtsAll = names.contains(UNFINISHED_START);
    try {
      disk.open(UNFINISHED_START).close();
    } catch (Disk.FullException _) {
      // A node must be able to start on a full disk, or nobody could free any of it.
    }
  }

  /** Saves a file that a node has synced before. The folder may have been copied here since. */
  void sync(String name, long salt, long endOffset) {
    if (doubtsAll) {
      rewrite(name, salt, endOffset);
    } else {
      try (Disk.File file = disk.open(name)) {
        file.sync();
      }
    }
  }

  /** Writes a file's frames again, up to an offset that they were seen to reach. */
  void rewrite(String name, long salt, long endOffset) {
    try {
      disk.delete(Blobs.UNFINISHED);
      copy(name, Blobs.UNFINISHED, salt, endOffset);
      // This writes the name again too, which a failed sync of the folder may have dropped.
      disk.rename(Blobs.UNFINISHED, name);
      disk.syncNames();
    } catch (Disk.FullException _) {
      disk.delete(Blobs.UNFINISHED);
      copy(name, name, salt, endOffset);
    }
  }

  /** Writes a file of one frame again, unless it is damaged and so counts as absent. */
  void rewriteSmall(String name, long salt) {
    // If there is no room, the cluster can give it again.
    Blobs.readFile(disk, name, salt).ifPresent(payload -> replaceSmall(name, salt, payload));
  }

  /** Sets the {@link SyncedMark}, and returns false if there is no room for that. */
  boolean mark(long position) {
    disk.syncNames();
    return replaceSmall(SyncedMark.NAME, SyncedMark.SALT, SyncedMark.encode(position));
  }

  private boolean replaceSmall(String name, long salt, byte[] payload) {
    try {
      Blobs.writeFile(disk, Blobs.UNFINISHED, salt, payload);
      disk.rename(Blobs.UNFINISHED, name);
      disk.syncNames();
      return true;
    } catch (Disk.FullException _) {
      disk.delete(Blobs.UNFINISHED);
      return disk.list().contains(name) && overwriteSmall(name, salt, payload);
    }
  }

  private boolean overwriteSmall(String name, long salt, byte[] payload) {
    try {
      Blobs.overwriteFile(disk, name, salt, payload);
      return true;
    } catch (Disk.FullException _) {
      // Some file systems need room even to overwrite.
      return false;
    }
  }

  void finish() {
    disk.syncNames();
    disk.delete(UNFINISHED_START);
  }

  /**
   * Checks each frame again, since the kernel may have dropped its page after the first reading.
   */
  private void copy(String from, String to, long salt, long endOffset) {
    try (Disk.File source = disk.open(from);
        Disk.File target = disk.open(to)) {
      var read = new FrameReader(source, salt, Frames.PROLOGUE_BYTES, endOffset, BUFFER_BYTES);
      int version = Frames.version(from, source, salt);
      var written = new FrameWriter(target, version, salt, 0, ByteBuffer.allocate(BUFFER_BYTES));
      while (read.offset() < endOffset) {
        byte[] payload = read.next();
        if (payload == null) {
          throw new DamagedException(from, read.offset());
        }
        written.add(Frames.NO_BYTES, payload);
      }
      written.flush();
      target.sync();
    }
  }
}
