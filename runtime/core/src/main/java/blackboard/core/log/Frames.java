package blackboard.core.log;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.zip.CRC32C;

/**
 * The layout that every file shares: a prologue, then frames.
 *
 * <pre>
 * prologue  magic:4  version:4  salt:8  crc32c of those:4
 * frame     length:4  crc32c of the payload:4  seal:4  payload
 * </pre>
 *
 * The seal is a hash of the length, the checksum, the file's salt and the frame's offset. So a
 * length is believed before anything is allocated, and a frame left from a recycled file's former
 * life, or written to the wrong place, is not taken for a good one.
 */
final class Frames {
  static final int VERSION = 1;

  /**
   * That of a compressed checkpoint. A release that cannot read it then stops and changes nothing,
   * whereas it would take a new field in the log for damage, and cut the log there.
   */
  static final int COMPRESSED_VERSION = 8;

  static final int PROLOGUE_BYTES = 20;
  static final int HEAD_BYTES = 12;
  static final byte[] NO_BYTES = {};

  private static final int MAGIC = 0x42424446; // "BBDF"

  private record Prologue(int version, long salt) {}

  private Frames() {}

  static ByteBuffer prologue(int version, long salt) {
    ByteBuffer bytes = ByteBuffer.allocate(PROLOGUE_BYTES);
    bytes.putInt(MAGIC).putInt(version).putLong(salt);
    return bytes.putInt(checksum(bytes.array(), PROLOGUE_BYTES - Integer.BYTES)).flip();
  }

  /** The file's salt, or empty if its prologue is damaged. */
  static OptionalLong salt(String name, Disk.File file) {
    return readPrologue(name, file).stream().mapToLong(Prologue::salt).findAny();
  }

  /** The version of a file that must have this salt. */
  static int version(String name, Disk.File file, long salt) {
    return readPrologue(name, file)
        .filter(it -> it.salt() == salt)
        .orElseThrow(() -> new DamagedException(name, 0))
        .version();
  }

  /** Throws for a file of an unknown version. */
  private static Optional<Prologue> readPrologue(String name, Disk.File file) {
    ByteBuffer bytes = ByteBuffer.allocate(PROLOGUE_BYTES);
    file.read(0, bytes);
    int checked = PROLOGUE_BYTES - Integer.BYTES;
    if (bytes.hasRemaining()
        || bytes.getInt(0) != MAGIC
        || bytes.getInt(checked) != checksum(bytes.array(), checked)) {
      return Optional.empty();
    }
    int version = bytes.getInt(4);
    if (version != VERSION && version != COMPRESSED_VERSION) {
      throw new IllegalStateException(
          "%s has format %d and this build reads %d and %d; run the build that wrote it"
              .formatted(name, version, VERSION, COMPRESSED_VERSION));
    }
    return Optional.of(new Prologue(version, bytes.getLong(8)));
  }

  static int checksum(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }

  static int seal(long salt, long offset, int length, int checksum) {
    return (int) mix(mix(salt + offset) ^ ((long) length << 32 | Integer.toUnsignedLong(checksum)));
  }

  private static long mix(long value) {
    long mixed = (value ^ (value >>> 32)) * 0x9E3779B97F4A7C15L + 1;
    mixed = (mixed ^ (mixed >>> 29)) * 0xBF58476D1CE4E5B9L;
    return mixed ^ (mixed >>> 32);
  }
}
