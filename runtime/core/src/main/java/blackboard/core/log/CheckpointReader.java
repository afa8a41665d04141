package blackboard.core.log;

import blackboard.core.compression.Compressed;
import blackboard.wire.Group;
import blackboard.wire.codec.Input;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.OptionalLong;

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
    boolean isCompressed =
        checkpoint.isCompressed() && nextFrame()[0] == CheckpointWriter.COMPRESSED;
    return isCompressed ? Compressed.read(new Input(nextFrame())) : nextFrame();
  }

  private byte[] nextFrame() {
    byte[] payload = frames.next();
    if (payload == null) {
      throw new DamagedException(name, frames.offset());
    }
    return payload;
  }

  /** Reads the whole file. */
  void check() {
    if (!Frames.salt(name, file).equals(OptionalLong.of(checkpoint.id()))) {
      throw new DamagedException(name, 0);
    }
    while (hasNext()) {
      var _ = nextFrame();
    }
  }

  @Override
  public void close() {
    file.close();
  }
}
