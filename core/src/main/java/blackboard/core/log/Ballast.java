package blackboard.core.log;

import java.nio.ByteBuffer;

/**
 * A file that only takes up room, to be deleted when something else has filled the disk. Even to
 * elect a leader, answer a read or give up a tuple, a node must write a little.
 */
final class Ballast {
  private static final String NAME = "ballast";
  private static final int PIECE_BYTES = 64 << 10;

  private final Disk disk;
  private final Chores chores;
  private final int sizeBytes;
  private boolean held;

  Ballast(Disk disk, Chores chores, int sizeBytes) {
    this.disk = disk;
    this.chores = chores;
    this.sizeBytes = sizeBytes;
    this.held = disk.list().contains(NAME);
  }

  void take() {
    if (!held) {
      held = true;
      chores.run(this::write);
    }
  }

  void drop() {
    if (held) {
      held = false;
      chores.run(() -> disk.delete(NAME));
    }
  }

  private void write() {
    try (Disk.File file = disk.open(NAME)) {
      for (int at = 0; at < sizeBytes; at += PIECE_BYTES) {
        file.write(at, ByteBuffer.allocate(Math.min(PIECE_BYTES, sizeBytes - at)));
      }
    }
  }
}
