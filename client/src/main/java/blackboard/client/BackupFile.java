package blackboard.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import blackboard.wire.codec.Codec;
import blackboard.wire.space.Position;
import blackboard.wire.space.SpaceSpec;
import blackboard.wire.space.Tuple;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * The format of a backup: a mark with a format number, then parts. Each part has its length before
 * it and a checksum of the file so far after it, so a part that is changed, lost or moved shows.
 */
final class BackupFile {
  private static final byte[] MARK = "blackboard backup\n".getBytes(UTF_8);
  private static final int FORMAT = 1;
  private static final int MAX_PART_BYTES = 128 << 20;
  private static final int BUFFER_BYTES = 1 << 20;
  private static final Codec<Part> PARTS = Codec.of(Part.class);

  /** A file has a head, tuples, waiting changes and an end, in this order. */
  sealed interface Part {}

  record Head(SpaceSpec spec, long version, byte[] jar) implements Part {}

  record Tuples(int type, List<byte[]> tuples) implements Part {}

  record WaitingWrite(List<Tuple> tuples) implements Part {}

  record WaitingRemoval(int type, Position position) implements Part {}

  record End() implements Part {}

  private BackupFile() {}

  /** Any thread may add parts. */
  static final class Writer {
    private final DataOutputStream out;
    private final CRC32C checksum = new CRC32C();

    Writer(OutputStream to) throws IOException {
      out = new DataOutputStream(new BufferedOutputStream(to, BUFFER_BYTES));
      out.write(MARK);
      out.writeInt(FORMAT);
    }

    void add(Part part) throws IOException {
      byte[] bytes = PARTS.encode(part);
      synchronized (this) {
        checksum.update(bytes);
        out.writeInt(bytes.length);
        out.write(bytes);
        out.writeInt((int) checksum.getValue());
        if (part instanceof End) out.flush();
      }
    }
  }

  /** Hands over each part once its checksum has been checked. */
  static void read(Path file, Consumer<Part> each) throws IOException {
    try (var in =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES))) {
      if (!Arrays.equals(in.readNBytes(MARK.length), MARK))
        throw new IOException(file + " is not a backup");
      int format = in.readInt();
      if (format != FORMAT) {
        throw new IOException(
            "%s has backup format %d, and this release reads %d".formatted(file, format, FORMAT));
      }
      var checksum = new CRC32C();
      long offset = (long) MARK.length + Integer.BYTES;
      while (true) {
        int length = in.readInt();
        if (length < 1 || length > MAX_PART_BYTES) throw damaged(file, offset);
        byte[] bytes = in.readNBytes(length);
        checksum.update(bytes);
        if (in.readInt() != (int) checksum.getValue()) throw damaged(file, offset);
        Part part = PARTS.decode(bytes);
        if (part instanceof End) return;
        each.accept(part);
        offset += length + 2L * Integer.BYTES;
      }
    } catch (EOFException e) {
      throw new IOException(file + " is cut short or damaged; copy it again", e);
    }
  }

  private static IOException damaged(Path file, long offset) {
    return new IOException(
        "%s is damaged in the part at byte %d; use another copy".formatted(file, offset));
  }
}
