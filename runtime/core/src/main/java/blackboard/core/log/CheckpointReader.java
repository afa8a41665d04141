package blackboard.core.log;

import blackboard.core.compression.Compressed;
import blackboard.wire.Group;
import blackboard.wire.codec.Input;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.NoSuchElementException;

/**
 * A checkpoint's pieces, read from its file. It may be handed to any one thread, and goes on
 * working after the checkpoint is replaced.
 */
public final class CheckpointReader implements Iterator<byte[]>, AutoCloseable {
  private static final String PREFIX = "checkpoint-";

  private final String name;
  private final Checkpoint checkpoint;
  private final Disk.File file;
  private final FrameReader frames;

  /** This is 0 until it is first needed, so that opening reads nothing. */
  private int version;

  CheckpointReader(Disk disk, Group group, Checkpoint checkpoint) {
    this.name = name(group, checkpoint.id());
    this.checkpoint = checkpoint;
    this.file = disk.open(name);
    long end = Math.min(checkpoint.sizeBytes(), file.size());
    this.frames = new FrameReader(file, checkpoint.id(), Frames.PROLOGUE_BYTES, end, 4096);
  }

  static String name(Group group, long id) {
    return PREFIX + group.space() + "-" + group.partition() + "-" + HexFormat.of().toHexDigits(id);
  }

  static boolean isName(String name) {
    return name.matches(PREFIX + "\\d+-\\d+-[0-9a-f]{16}");
  }

  @Override
  public boolean hasNext() {
    return frames.offset() < checkpoint.sizeBytes();
  }

  /** Throws {@link DamagedException} rather than give a piece that the disk has changed. */
  @Override
  public byte[] next() {
    if (!hasNext()) {
      throw new NoSuchElementException(name + " has no more pieces");
    }
    return nextIsCompressed() ? Compressed.read(new Input(nextFrame())) : nextFrame();
  }

  /** Takes the frame that says so, if the file has those. */
  private boolean nextIsCompressed() {
    if (version == 0) {
      readVersion();
    }
    return version == Frames.COMPRESSED_VERSION && nextFrame()[0] == CheckpointWriter.COMPRESSED;
  }

  private void readVersion() {
    version = Frames.version(name, file, checkpoint.id());
  }

  private byte[] nextFrame() {
    byte[] payload = frames.next();
    if (payload == null) {
      throw new DamagedException(name, frames.offset());
    }
    return payload;
  }

  /** Reads the whole file, and returns the length that it would have with plain pieces. */
  long check() {
    readVersion();
    long plainBytes = checkpoint.sizeBytes();
    while (hasNext()) {
      boolean isCompressed = nextIsCompressed();
      byte[] piece = nextFrame();
      plainBytes += isCompressed ? Compressed.readPlainLength(new Input(piece)) - piece.length : 0;
    }
    return plainBytes;
  }

  @Override
  public void close() {
    file.close();
  }
}
