package blackboard.core.log;

import java.util.Optional;

/**
 * The account of a node's disk. Giving up tuples first takes room: the removals are logged, and the
 * log shrinks only after checkpoints. So the disk counts as full while there is still room for
 * those. Other nodes may share the disk and count the same free bytes, so as it fills, each one
 * takes what it would need as a file, and gives that up when it does.
 */
final class DiskRoom {
  private static final int MAX_BALLAST_BYTES = 4 << 20;

  /** The reserve becomes a file once less than this many times the room to keep is free. */
  private static final int NEARLY_FULL = 4;

  private static final int RESERVED_SEGMENTS = 4;

  /** The disk is measured again after this part of the room is written, whoever else writes. */
  private static final int PARTS = 16;

  private final Disk disk;
  private final Chores chores;
  private final Storage.Options options;

  /** For a checkpoint and the log that grows meanwhile. */
  private final Ballast reserve;

  /** For the last resort: even to elect a leader or to drop a space, a node must write a little. */
  private final Ballast ballast;

  private long freeBytes;
  private long largestBytes;
  private long writtenBytes;
  private boolean measuring;

  /** Whether the reserve has been given up, and is not whole again. */
  private boolean reserveSpent;

  private volatile Optional<String> full = Optional.empty();
  private volatile boolean isShort;

  DiskRoom(Disk disk, Chores chores, Storage.Options options) {
    this.disk = disk;
    this.chores = chores;
    this.options = options;
    reserve = new Ballast(disk, chores, "reserve");
    ballast = new Ballast(disk, chores, "ballast");
  }

  /** Any thread may ask. */
  Optional<String> full() {
    return full;
  }

  /** Whether half of the room that a full disk keeps has gone too. Any thread may ask. */
  boolean isShort() {
    return isShort;
  }

  long freeBytes() {
    return freeBytes + reserve.heldBytes();
  }

  /** Whether next to nothing is left but the ballast. */
  boolean isUsedUp() {
    return freeBytes() < options.segmentBytes() / PARTS;
  }

  /** How many bytes of checkpoints may be under way, if they are more than one. */
  long checkpointBytes() {
    return freeBytes / PARTS;
  }

  /** Sets the size of the largest checkpoint that may have to be written. */
  void expect(long checkpointBytes) {
    largestBytes = checkpointBytes;
  }

  /** Charges for what the log is about to write. */
  void charge(long bytes) {
    writtenBytes += bytes;
    long roomBytes = freeBytes - keptBytes();
    if (full.isEmpty() && writtenBytes > roomBytes / PARTS) {
      measure();
      if (writtenBytes > roomBytes) {
        full = refusal(Math.max(0, freeBytes - writtenBytes), keptBytes());
      }
    } else if (full.isPresent() && writtenBytes > keptBytes() / PARTS) {
      measure();
    }
  }

  /** Even this question can wait for a slow disk, which the loop thread must never do. */
  void measure() {
    if (!measuring) {
      measuring = true;
      long before = writtenBytes;
      chores.ask(
          disk::freeBytes,
          found -> {
            measuring = false;
            writtenBytes -= before;
            judge(found);
          });
    }
  }

  /** The log or a small file has found no room. */
  void exhausted() {
    if (reserve.heldBytes() > 0) {
      spendReserve();
    } else {
      ballast.drop();
    }
  }

  /** A checkpoint has failed, perhaps for lack of room. */
  void checkpointFailed() {
    if (full.isPresent()) {
      spendReserve();
    }
  }

  void judge(long found) {
    freeBytes = found;
    long keptBytes = keptBytes();
    long wantedBytes = largestBytes + (long) RESERVED_SEGMENTS * options.segmentBytes();
    if (found < largestBytes + options.segmentBytes()) {
      spendReserve();
    } else if (found > 2 * NEARLY_FULL * keptBytes) {
      reserve.drop();
      reserveSpent = false;
    } else if (found >= keptBytes && (reserveSpent || found < NEARLY_FULL * keptBytes)) {
      reserve.take(wantedBytes, keptBytes);
    }
    long missingBytes = Math.max(0, wantedBytes - reserve.heldBytes());
    reserveSpent &= missingBytes > 0;
    long neededBytes = keptBytes + missingBytes;
    full = found >= neededBytes && !reserveSpent ? Optional.empty() : refusal(found, neededBytes);
    isShort = found < neededBytes - keptBytes / 2;
    if (found >= keptBytes) {
      ballast.take(Math.min(options.segmentBytes(), MAX_BALLAST_BYTES), 0);
    }
  }

  private void spendReserve() {
    reserveSpent |= reserve.heldBytes() > 0;
    reserve.drop();
  }

  private long keptBytes() {
    return options.reserveBytes() + largestBytes;
  }

  private static Optional<String> refusal(long freeBytes, long neededBytes) {
    return Optional.of(
        "its disk has %d MiB free and must keep %d MiB; free some space or add a node"
            .formatted(freeBytes >> 20, Math.ceilDiv(neededBytes, 1 << 20)));
  }
}
