package blackboard.core.log;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Writes a run of {@link Frames} to a file, gathering small ones into one write. */
final class FrameWriter {
  private final Disk.File file;
  private final long salt;
  private final ByteBuffer gathered;
  private final CRC32C crc = new CRC32C();
  private long writtenOffset;

  /** Starts at an offset; at 0, with the prologue. */
  FrameWriter(Disk.File file, long salt, long offset, ByteBuffer scratch) {
    this(file, Frames.VERSION, salt, offset, scratch);
  }

  FrameWriter(Disk.File file, int version, long salt, long offset, ByteBuffer scratch) {
    this.file = file;
    this.salt = salt;
    this.gathered = scratch.clear();
    this.writtenOffset = offset;
    if (offset == 0) {
      gathered.put(Frames.prologue(version, salt));
    }
  }

  /** Where the next frame will start. */
  long offset() {
    return writtenOffset + gathered.position();
  }

  /** Adds one frame whose payload is the two parts. */
  void add(byte[] prefix, byte[] body) {
    crc.reset();
    crc.update(prefix);
    crc.update(body);
    int length = prefix.length + body.length;
    int checksum = (int) crc.getValue();
    int seal = Frames.seal(salt, offset(), length, checksum);
    if (gathered.remaining() < Frames.HEAD_BYTES) {
      flush();
    }
    gathered.putInt(length).putInt(checksum).putInt(seal);
    put(prefix);
    put(body);
  }

  void flush() {
    write(gathered.flip());
    gathered.clear();
  }

  private void put(byte[] bytes) {
    if (bytes.length > gathered.remaining()) {
      flush();
    }
    if (bytes.length > gathered.remaining()) {
      write(ByteBuffer.wrap(bytes));
    } else {
      gathered.put(bytes);
    }
  }

  private void write(ByteBuffer bytes) {
    int length = bytes.remaining();
    if (length > 0) {
      file.write(writtenOffset, bytes);
      writtenOffset += length;
    }
  }
}
