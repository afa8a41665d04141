package blackboard.core.log;

import blackboard.wire.Network;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The loop thread's side of the one log that all groups share. It gives each frame its position,
 * hands a turn's frames to the {@link Syncer} without touching their bytes, and runs those who wait
 * for them to be durable.
 */
final class SharedLog {
  private static final long RETRY_MILLIS = 200;
  private static final byte[] RECORD_PREFIX = {LogRecord.TAG};

  private record Waiter(long position, Runnable job) {}

  private final Disk disk;
  private final Network loop;
  private final Executor syncThread;
  private final RandomGenerator random;
  private final int segmentBytes;
  private final BiFunction<Long, Mark, LogRecord.Opening> opening;
  private final Syncer syncer;

  private final TreeMap<Long, Segment> segments = new TreeMap<>();
  private final TreeMap<Long, Long> closedSizes = new TreeMap<>();
  private final TreeMap<Long, Disk.File> openForReading = new TreeMap<>();
  private final Queue<String> spares = new ArrayDeque<>();
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private final Stall stall = new Stall();

  private Segment head;
  private long headOffset;
  private long rollOffset;
  private long closedBytes;
  private Syncer.@Nullable Batch batch;
  private long durablePosition;
  private long unsyncedBytes;
  private long appendedBytes;
  private boolean flushDue;
  private boolean retryDue;
  private boolean closed;

  /** Takes over what recovery found. {@link #begin} must come next. */
  SharedLog(
      Disk disk,
      Network loop,
      Executor syncThread,
      RandomGenerator random,
      int segmentBytes,
      long bootId,
      Recovery recovered,
      BiFunction<Long, Mark, LogRecord.Opening> opening) {
    this.disk = disk;
    this.loop = loop;
    this.syncThread = syncThread;
    this.random = random;
    this.segmentBytes = segmentBytes;
    this.opening = opening;
    this.syncer = new Syncer(disk, segmentBytes, bootId, recovered);
    recovered.segments().forEach(this::addClosed);
    this.head = new Segment(recovered.lastNumber() + 1, random.nextLong());
    this.durablePosition = head.position(0);
  }

  /** Opens the head segment. Nothing is ever appended to a segment from before a restart. */
  void begin(Mark previous) {
    segments.put(head.number(), head);
    Syncer.Batch first = new Syncer.Batch(head, 0);
    first.recycled = spares.poll();
    batch = first;
    headOffset = Frames.PROLOGUE_BYTES;
    add(RECORD_PREFIX, LogRecord.CODEC.encode(opening.apply(head.number(), previous)));
    rollOffset = Math.max(segmentBytes, 4 * headOffset);
  }

  /** Appends an entry that its group does not yet count, and gives its position. */
  long append(EntryHead entry, byte[] body) {
    rollIfFull();
    return add(entry.encode(), body);
  }

  /**
   * Appends a record. An opening just before it may already state the same. Before the log has
   * begun there is nothing to do, since the first opening will.
   */
  void append(LogRecord record) {
    if (headOffset > 0) {
      rollIfFull();
      add(RECORD_PREFIX, LogRecord.CODEC.encode(record));
    }
  }

  void sync(Runnable then) {
    waiters.add(new Waiter(head.position(headOffset), then));
    flushSoon();
  }

  void forgetOriginal() {
    syncer.forgetOriginal();
  }

  boolean isDurable(long position) {
    return position < durablePosition;
  }

  long unsyncedBytes() {
    return unsyncedBytes;
  }

  void tick(int millis) {
    stall.tick(millis, unsyncedBytes > 0 || syncer.isProbeDue(), syncer.syncCount());
  }

  long stallMillis() {
    return stall.millis();
  }

  void probe() {
    if (unsyncedBytes == 0 && !syncer.isProbeDue()) {
      syncer.askForProbe();
      startDrain();
    }
  }

  boolean outOfRoom() {
    return syncer.outOfRoom();
  }

  /** Whether a position's segment is still in use. */
  boolean holds(long position) {
    return !closed && segments.containsKey(Segment.numberAt(position));
  }

  /**
   * Prepares to read a durable entry's body back, on any thread. The read throws if the disk has
   * changed the entry, and may throw once the log no longer {@link #holds} it.
   */
  Supplier<byte[]> reading(long position, int bodyBytes) {
    Segment segment = segments.get(Segment.numberAt(position));
    if (segment == null) {
      throw new IllegalStateException("position " + Long.toHexString(position) + " was trimmed");
    }
    Disk.File file =
        openForReading.computeIfAbsent(segment.number(), _ -> disk.open(segment.name()));
    return () -> read(file, segment, Segment.offsetAt(position), bodyBytes);
  }

  private static byte[] read(Disk.File file, Segment segment, long offset, int bodyBytes) {
    long end = offset + Frames.HEAD_BYTES + EntryHead.BYTES + bodyBytes;
    byte[] payload = new FrameReader(file, segment.salt(), offset, end, 4096).next();
    if (payload == null) {
      throw new DamagedException(segment.name(), offset);
    }
    return Arrays.copyOfRange(payload, EntryHead.BYTES, payload.length);
  }

  long sizeBytes() {
    return closedBytes + headOffset;
  }

  /** All that it has been given since the node started. */
  long appendedBytes() {
    return appendedBytes;
  }

  int segmentCount() {
    return segments.size();
  }

  /** The position that ends the oldest segment. */
  long oldestEnd() {
    return segments.firstEntry().getValue().position(0xFFFF_FFFFL);
  }

  /**
   * Gives up the oldest segment. Its file goes once the records that made it needless are durable,
   * and is kept for a later segment while the log with its spares fits in {@code keepBytes}.
   */
  void dropOldest(long keepBytes, Chores chores) {
    Segment oldest = segments.pollFirstEntry().getValue();
    closedBytes -= closedSizes.pollFirstEntry().getValue();
    Disk.File reading = openForReading.remove(oldest.number());
    if (reading != null) {
      reading.close();
    }
    sync(() -> {
      spares.add(oldest.name());
      dropSpares(keepBytes, chores);
    });
  }

  void dropSpares(long keepBytes, Chores chores) {
    while (!spares.isEmpty() && sizeBytes() + (long) spares.size() * segmentBytes > keepBytes) {
      String name = spares.remove();
      chores.run(() -> disk.delete(name));
    }
  }

  /** Stops at once. What is not yet durable has not been acknowledged, and may be lost. */
  void close() {
    closed = true;
    syncer.close();
    openForReading.values().forEach(Disk.File::close);
  }

  private void addClosed(Segment segment, long sizeBytes) {
    segments.put(segment.number(), segment);
    closedSizes.put(segment.number(), sizeBytes);
    closedBytes += sizeBytes;
  }

  private void rollIfFull() {
    if (headOffset >= rollOffset) {
      handOver();
      addClosed(head, headOffset);
      Mark previous = new Mark(head.salt(), headOffset);
      head = new Segment(head.number() + 1, random.nextLong());
      begin(previous);
    }
  }

  private long add(byte[] prefix, byte[] body) {
    if (batch == null) {
      batch = new Syncer.Batch(head, headOffset);
    }
    batch.parts.add(prefix);
    batch.parts.add(body);
    long position = head.position(headOffset);
    long frameBytes = (long) Frames.HEAD_BYTES + prefix.length + body.length;
    headOffset += frameBytes;
    unsyncedBytes += frameBytes;
    appendedBytes += frameBytes;
    flushSoon();
    return position;
  }

  private void flushSoon() {
    if (!flushDue) {
      flushDue = true;
      loop.atEndOfTurn(this::flush);
    }
  }

  private void flush() {
    flushDue = false;
    handOver();
    runWaiters();
  }

  private void handOver() {
    if (batch != null) {
      syncer.add(batch);
      batch = null;
      startDrain();
    }
  }

  /** One drain at a time is enough, but it must be one that has not yet looked at the queue. */
  private void startDrain() {
    if (!closed && !retryDue && syncer.claimDrain()) {
      syncThread.execute(this::drain);
    }
  }

  /** Runs on the sync thread. */
  private void drain() {
    try {
      long position = syncer.drain();
      if (syncer.isDrainDue()) {
        loop.execute(() -> synced(position));
      } else {
        loop.executeOrStandIn(() -> synced(position));
      }
    } catch (RuntimeException failure) {
      loop.execute(() -> {
        // The page cache may now show bytes that the disk never took.
        disk.writeWitness(Frames.NO_BYTES);
        throw failure;
      });
    }
  }

  private void synced(long position) {
    durablePosition = Math.max(durablePosition, position);
    unsyncedBytes = bytesAfter(durablePosition);
    if (syncer.outOfRoom() && !retryDue) {
      retryDue = true;
      loop.schedule(RETRY_MILLIS, this::retry);
    }
    runWaiters();
  }

  private long bytesAfter(long position) {
    long bytes = headOffset - Segment.offsetAt(position);
    if (Segment.numberAt(position) != head.number()) {
      for (long size : closedSizes.tailMap(Segment.numberAt(position)).values()) {
        bytes += size;
      }
    }
    return bytes;
  }

  private void retry() {
    retryDue = false;
    startDrain();
  }

  private void runWaiters() {
    while (!closed && !waiters.isEmpty() && waiters.element().position() <= durablePosition) {
      waiters.remove().job().run();
    }
  }
}
