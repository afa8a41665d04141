package blackboard.core.log;

import blackboard.core.log.Witness.Reach;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The side of the log that waits for the disk. It checksums and writes every batch that is queued,
 * syncs once for all of them, and then moves the witness and the {@link SyncedMark}.
 *
 * <p>A segment is synced before the next is begun, so a power cut leaves a prefix of the log.
 */
final class Syncer {
  /** Consecutive frames of one segment. */
  static final class Batch {
    final Segment segment;
    final long offset;

    /** Each frame's prefix, then its body. */
    final List<byte[]> parts = new ArrayList<>();

    /** For a segment's first batch, a file to use again. */
    @Nullable String recycled;

    Batch(Segment segment, long offset) {
      this.segment = segment;
      this.offset = offset;
    }
  }

  private final Disk disk;
  private final SyncedMark mark;
  private final int segmentBytes;
  private final long bootId;
  private final ByteBuffer scratch;
  private final Queue<Batch> queue = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean drainDue = new AtomicBoolean();

  private OptionalLong owedMark;
  private @Nullable Segment segment;
  private Disk.@Nullable File file;
  private long fileBytes;
  private long writtenOffset;
  private boolean named;
  private long durablePosition;
  private boolean stopped;
  private volatile Reach original;
  private volatile boolean outOfRoom;
  private volatile boolean probeDue;
  private final AtomicLong syncCount = new AtomicLong();

  Syncer(Disk disk, int segmentBytes, long bootId, Recovery recovered) {
    this.bootId = bootId;
    this.owedMark = recovered.owedMark();
    this.original = recovered.original();
    this.disk = disk;
    this.mark = new SyncedMark(disk);
    this.segmentBytes = segmentBytes;
    this.scratch = ByteBuffer.allocate(Math.clamp(segmentBytes / 64, 256, 256 << 10));
  }

  /** Any thread may call this. */
  void add(Batch batch) {
    queue.add(batch);
  }

  /** Any thread may call this. It holds for all that is added afterwards. */
  void forgetOriginal() {
    original = Reach.NONE;
  }

  /** Whether the caller must ask for a {@link #drain}, because none is waiting to start. */
  boolean claimDrain() {
    return !drainDue.getAndSet(true);
  }

  boolean isDrainDue() {
    return drainDue.get();
  }

  /** Whether a batch is waiting for room on the disk. Any thread may call this. */
  boolean outOfRoom() {
    return outOfRoom;
  }

  /** How many syncs it has finished. Any thread may call this. */
  long syncCount() {
    return syncCount.get();
  }

  /** Has the next drain try the disk, even if there is nothing to write. */
  void askForProbe() {
    probeDue = true;
  }

  boolean isProbeDue() {
    return probeDue;
  }

  /** Writes and syncs what is queued, and gives the position up to which the log is durable. */
  synchronized long drain() {
    drainDue.set(false);
    if (stopped) {
      return durablePosition;
    }
    // Whatever is thrown leaves this set: after a failed sync, a second one could wrongly succeed.
    stopped = true;
    writeQueued();
    try {
      sync();
      probe();
    } catch (Disk.FullException _) {
      outOfRoom = true;
    }
    stopped = false;
    return durablePosition;
  }

  synchronized void close() {
    stopped = true;
    mark.close();
    if (file != null) {
      file.close();
    }
  }

  private void probe() {
    if (probeDue && durablePosition != 0 && !outOfRoom) {
      markDurable(durablePosition);
    }
  }

  private void writeQueued() {
    try {
      // Batches that arrive meanwhile wait for the next sync, so that a flood cannot put this off.
      for (int left = queue.size(); left > 0; left--) {
        write(queue.element());
        queue.remove();
      }
      outOfRoom = false;
    } catch (Disk.FullException _) {
      outOfRoom = true;
    }
  }

  private void write(Batch batch) {
    Disk.File target = file != null && batch.segment.equals(segment) ? file : begin(batch);
    FrameWriter frames = new FrameWriter(target, batch.segment.salt(), batch.offset, scratch);
    for (int i = 0; i < batch.parts.size(); i += 2) {
      frames.add(batch.parts.get(i), batch.parts.get(i + 1));
    }
    frames.flush();
    long end = frames.offset();
    if (end > fileBytes) {
      fileBytes = end - batch.offset < scratch.capacity() ? writeAhead(target, end) : end;
    }
    writtenOffset = end;
  }

  /**
   * Syncing a file that has grown takes a second write, for its size. Zeros written ahead spare the
   * following small batches that; for large ones they would cost more than they save.
   */
  private long writeAhead(Disk.File target, long from) {
    int length = Math.clamp(segmentBytes - from, 0, scratch.capacity() * 2);
    target.write(from, ByteBuffer.allocate(length));
    return from + length;
  }

  private Disk.File begin(Batch first) {
    owedMark.ifPresent(mark::write);
    owedMark = OptionalLong.empty();
    sync();
    if (first.recycled != null) {
      disk.rename(first.recycled, first.segment.name());
      first.recycled = null;
    }
    Disk.File next = disk.open(first.segment.name());
    if (file != null) {
      file.close();
    }
    file = next;
    segment = first.segment;
    fileBytes = next.size();
    writtenOffset = 0;
    named = false;
    return next;
  }

  private void sync() {
    if (file == null
        || segment == null
        || writtenOffset == 0
        || segment.position(writtenOffset) == durablePosition) {
      return;
    }
    file.sync();
    syncCount.incrementAndGet();
    if (!named) {
      disk.syncNames();
      named = true;
    }
    long position = segment.position(writtenOffset);
    var end = new Mark(segment.salt(), writtenOffset);
    disk.writeWitness(new Witness(end, new Reach(bootId, position), original).encode());
    markDurable(position);
  }

  private void markDurable(long position) {
    mark.write(position);
    durablePosition = position;
    syncCount.incrementAndGet();
    probeDue = false;
  }
}
