package blackboard.core.log;

import java.nio.ByteBuffer;

/**
 * A file that only takes up room, to be deleted when the node cannot go on without. Unlike a count
 * of free bytes, it is room that no other node on the same disk can take for its own.
 */
final class Ballast {
  private static final int PIECE_BYTES = 64 << 10;
  private static final int CHORE_BYTES = 4 << 20;

  private final Disk disk;
  private final Chores chores;
  private final String name;
  private boolean exists;
  private boolean growing;

  /** Written in the background. */
  private volatile long heldBytes;

  Ballast(Disk disk, Chores chores, String name) {
    this.disk = disk;
    this.chores = chores;
    this.name = name;
    exists = disk.list().contains(name);
    if (exists) {
      try (Disk.File file = disk.open(name)) {
        heldBytes = file.size();
      }
    }
  }

  long heldBytes() {
    return exists ? heldBytes : 0;
  }

  /** Grows to a size, as far as that leaves so much of the disk free. */
  void take(long sizeBytes, long keepFreeBytes) {
    long before = heldBytes();
    if (growing || before >= sizeBytes) {
      return;
    }
    exists = true;
    growing = true;
    chores.run(
        () -> grow(sizeBytes, keepFreeBytes),
        hadRoom -> {
          growing = false;
          if (hadRoom && exists && heldBytes > before) {
            take(sizeBytes, keepFreeBytes);
          }
        });
  }

  void drop() {
    if (exists) {
      exists = false;
      chores.run(() -> {
        disk.delete(name);
        heldBytes = 0;
      });
    }
  }

  private void grow(long sizeBytes, long keepFreeBytes) {
    long more = Math.min(CHORE_BYTES, disk.freeBytes() - keepFreeBytes);
    if (more <= 0) {
      return;
    }
    long end = Math.min(sizeBytes, heldBytes + more);
    try (Disk.File file = disk.open(name)) {
      for (long at = heldBytes; at < end; at = heldBytes) {
        int length = (int) Math.min(PIECE_BYTES, end - at);
        file.write(at, ByteBuffer.allocate(length));
        heldBytes = at + length;
      }
    }
  }
}
