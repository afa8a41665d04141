package blackboard.core.log;

import blackboard.core.compression.Compressed;
import blackboard.wire.codec.Output;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A checkpoint being written, piece by piece, in the background. It counts for nothing until a
 * record in the log names it, which is appended after the file and its name are durable.
 */
public final class CheckpointWriter {
  /** Syncing as it goes keeps a backlog of dirty pages from holding up the log's syncs. */
  private static final long SYNC_BYTES = 4 << 20;

  // What precedes each piece of a compressed file. In a frame of its own, it costs no copy.
  static final byte PLAIN = 0;
  static final byte COMPRESSED = 1;

  private final GroupLog log;
  private final Disk disk;
  private final Chores chores;
  private final long index;
  private final long term;
  private final byte[] meta;
  private final long id;
  private final String name;
  private final boolean compresses;
  private volatile boolean ended;

  // Only background jobs use these.
  private Disk.@Nullable File file;
  private long sizeBytes;
  private long sparedBytes;
  private long syncedBytes;
  private boolean spoiled;

  CheckpointWriter(
      GroupLog log,
      Disk disk,
      Chores chores,
      long index,
      long term,
      byte[] meta,
      long id,
      boolean compresses) {
    this.compresses = compresses;
    this.log = log;
    this.disk = disk;
    this.chores = chores;
    this.index = index;
    this.term = term;
    this.meta = meta;
    this.id = id;
    this.name = CheckpointReader.name(log.group(), id);
  }

  /** Adds a piece. {@code written} runs when it has left memory, even if the disk was full. */
  public void add(byte[] piece, Runnable written) {
    if (!ended) {
      chores.run(
          () -> {
            if (!ended) write(piece, false);
          },
          _ -> written.run());
    }
  }

  /**
   * Makes this the group's checkpoint, in the turn in which {@code done} hears true; sync before
   * acknowledging it. It hears false if the disk was full, the group has a later checkpoint or has
   * been removed, or this was abandoned.
   */
  public void finish(Consumer<Boolean> done) {
    chores.run(
        this::seal,
        hadRoom -> {
          boolean adopted =
              hadRoom
                  && !ended
                  && log.adopt(
                      new Checkpoint(index, term, meta, sizeBytes, id), sizeBytes + sparedBytes);
          if (adopted) {
            ended = true;
          } else {
            abandon();
          }
          done.accept(adopted);
        });
  }

  /** Deletes the file, unless it has already become the group's checkpoint. */
  public void abandon() {
    if (!ended) {
      ended = true;
      chores.run(this::discard);
    }
  }

  /**
   * Runs in the background. Null writes only what an empty file needs.
   *
   * @param isAwaited whether a machine waits, for which a good disk is faster than compressing
   */
  void write(byte @Nullable [] piece, boolean isAwaited) {
    if (spoiled) {
      throw new Disk.FullException(name + " lacks a piece");
    }
    spoiled = true;
    if (file == null) {
      file = disk.open(name);
    }
    int version = compresses ? Frames.COMPRESSED_VERSION : Frames.VERSION;
    FrameWriter frames = new FrameWriter(file, version, id, sizeBytes, ByteBuffer.allocate(4096));
    if (piece != null && compresses) {
      addMarked(piece, isAwaited, frames);
    } else if (piece != null) {
      frames.add(Frames.NO_BYTES, piece);
    }
    frames.flush();
    sizeBytes = frames.offset();
    if (piece == null || sizeBytes - syncedBytes >= SYNC_BYTES) {
      file.sync();
      syncedBytes = sizeBytes;
    }
    spoiled = false;
  }

  private void addMarked(byte[] piece, boolean isAwaited, FrameWriter frames) {
    var compressed = new Output();
    boolean pays = !isAwaited && Compressed.tryToWrite(piece, 0, piece.length, compressed);
    frames.add(Frames.NO_BYTES, new byte[] {pays ? COMPRESSED : PLAIN});
    frames.add(Frames.NO_BYTES, pays ? compressed.toArray() : piece);
    sparedBytes += pays ? piece.length - compressed.size() : 0;
  }

  private void seal() {
    write(null, false);
    closeFile();
    disk.syncNames();
  }

  private void discard() {
    spoiled = true;
    closeFile();
    disk.delete(name);
  }

  private void closeFile() {
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
