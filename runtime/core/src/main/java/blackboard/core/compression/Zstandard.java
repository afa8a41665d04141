package blackboard.core.compression;

import blackboard.wire.codec.MalformedException;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import io.airlift.compress.v3.MalformedInputException;
import io.airlift.compress.v3.zstd.ZstdJavaDecompressor;

/**
 * The libraries that make and read frames. The fast one is native, and loads from a temporary file,
 * so a full, read-only or {@code noexec} folder keeps it out. The node then compresses nothing, and
 * still reads everything.
 */
final class Zstandard {
  /** The lowest that codes bytes by their frequency, which is where half of the gain lies. */
  private static final int LEVEL = 1;

  private static final boolean IS_LOADED = tryToLoad();

  private Zstandard() {}

  private static boolean tryToLoad() {
    try {
      Native.load();
      return true;
    } catch (LinkageError | IllegalCallerException _) {
      return false;
    }
  }

  static boolean canCompress() {
    return IS_LOADED;
  }

  static int mostFrameBytes(int plainBytes) {
    return (int) Zstd.compressBound(plainBytes);
  }

  /** Returns the frame's length. */
  static int compress(byte[] plain, int offset, int length, byte[] frame) {
    return (int) Zstd.compressByteArray(frame, 0, frame.length, plain, offset, length, LEVEL);
  }

  /** Fills {@code plain} exactly, or throws. */
  static void decompress(byte[] frame, int offset, int length, byte[] plain) {
    if (!IS_LOADED) {
      decompressInJava(frame, offset, length, plain);
      return;
    }
    try {
      requireFilled(plain, Zstd.decompressByteArray(plain, 0, plain.length, frame, offset, length));
    } catch (ZstdException e) {
      throw new MalformedException("a compressed frame is malformed", e);
    }
  }

  static void decompressInJava(byte[] frame, int offset, int length, byte[] plain) {
    try {
      requireFilled(
          plain,
          new ZstdJavaDecompressor().decompress(frame, offset, length, plain, 0, plain.length));
    } catch (MalformedInputException e) {
      throw new MalformedException("a compressed frame is malformed", e);
    }
  }

  private static void requireFilled(byte[] plain, long filledBytes) {
    if (filledBytes != plain.length) {
      throw new MalformedException("a frame holds " + filledBytes + " bytes of " + plain.length);
    }
  }
}
