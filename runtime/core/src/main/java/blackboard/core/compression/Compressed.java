package blackboard.core.compression;

import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.Output;
import blackboard.wire.codec.Since;

/**
 * Bytes in fewer bytes (journal/half-the-bytes.md).
 *
 * <pre>
 * | plain length | a Zstandard frame |
 * </pre>
 */
@Since(8)
public final class Compressed {
  /**
   * Whatever would shrink further stays plain. So the size of a log or of a window still bounds the
   * time and the memory that its entries take.
   */
  public static final int MOST_TIMES = 4;

  /** Both ends hold both forms for a while, so the rare larger ones stay as they are. */
  static final int MOST_PLAIN_BYTES = 8 << 20;

  /** Unless it saves this part, it is not worth its readers' time. */
  private static final int LEAST_SAVED_PART = 8;

  private Compressed() {}

  /** Adds the compressed form of some bytes if that pays, and says whether it did. */
  public static boolean tryToWrite(byte[] plain, int offset, int length, Output out) {
    if (length > MOST_PLAIN_BYTES || !Zstandard.canCompress()) {
      return false;
    }
    byte[] frame = new byte[Zstandard.mostFrameBytes(length)];
    int frameBytes = Zstandard.compress(plain, offset, length, frame);
    if (frameBytes + Integer.BYTES > length - length / LEAST_SAVED_PART
        || length > MOST_TIMES * frameBytes) {
      return false;
    }
    out.unsigned(length);
    out.raw(frame, 0, frameBytes);
    return true;
  }

  /** Takes the length that begins the form, which fills the rest of the input. */
  public static int readPlainLength(Input in) {
    long length = in.unsigned();
    if (length < 0 || length > Math.min(MOST_PLAIN_BYTES, (long) MOST_TIMES * in.remaining())) {
      throw new MalformedException(in.remaining() + " compressed bytes cannot hold " + length);
    }
    return (int) length;
  }

  /** The plain bytes of the form that fills the rest of the input. */
  public static byte[] read(Input in) {
    byte[] plain = new byte[readPlainLength(in)];
    int frameBytes = in.remaining();
    Zstandard.decompress(in.array(), in.skip(frameBytes), frameBytes, plain);
    return plain;
  }
}
