package blackboard.net;

import blackboard.wire.codec.MalformedException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a stream into frames. The stream opens with a greeting, and each frame with its length. Only
 * a frame that spans two reads takes memory here.
 *
 * <pre>magic:4  version:4  (length:4  bytes)*</pre>
 */
final class FrameDecoder {
  static final int MAGIC = 0xB1ACB0A2;
  static final int VERSION = 1;

  /** A length is only a claim, so memory for a larger frame is taken as its bytes arrive. */
  private static final int FIRST_ALLOCATION_BYTES = 2 << 20;

  private enum Expecting {
    MAGIC,
    VERSION,
    FRAMES
  }

  private Expecting expecting = Expecting.MAGIC;
  private int word;
  private int wordBytes;
  private byte @Nullable [] partial;
  private int partialBytes;
  private int frameBytes;
  private int mostFrameBytes = NioNetwork.MAX_FRAME_BYTES;

  static byte[] greeting() {
    return ByteBuffer.allocate(2 * Integer.BYTES).putInt(MAGIC).putInt(VERSION).array();
  }

  void limitFrames(int mostBytes) {
    mostFrameBytes = mostBytes;
  }

  boolean greeted() {
    return expecting == Expecting.FRAMES;
  }

  /** Consumes input up to the end of the next frame and gives it, or all the input and null. */
  @Nullable ByteBuffer next(ByteBuffer input) {
    while (partial == null) {
      if (!readWord(input)) {
        return null;
      }
      if (!greeted()) {
        checkGreeting();
      } else if (word < 0 || word > mostFrameBytes) {
        throw new MalformedException(
            "a frame of %d bytes is over the limit of %d"
                .formatted(Integer.toUnsignedLong(word), mostFrameBytes));
      } else if (word <= input.remaining()) {
        ByteBuffer whole = input.slice(input.position(), word);
        input.position(input.position() + word);
        return whole;
      } else {
        frameBytes = word;
        partial = new byte[Math.min(frameBytes, FIRST_ALLOCATION_BYTES)];
        partialBytes = 0;
      }
    }
    return gather(input, partial);
  }

  private @Nullable ByteBuffer gather(ByteBuffer input, byte[] soFar) {
    int count = Math.min(input.remaining(), frameBytes - partialBytes);
    byte[] bytes =
        partialBytes + count <= soFar.length
            ? soFar
            : Arrays.copyOf(soFar, (int) Math.min(frameBytes, 4L * (partialBytes + count)));
    input.get(bytes, partialBytes, count);
    partialBytes += count;
    partial = partialBytes < frameBytes ? bytes : null;
    return partial == null ? ByteBuffer.wrap(bytes) : null;
  }

  private boolean readWord(ByteBuffer input) {
    while (wordBytes < Integer.BYTES && input.hasRemaining()) {
      word = word << 8 | Byte.toUnsignedInt(input.get());
      wordBytes++;
    }
    if (wordBytes < Integer.BYTES) {
      return false;
    }
    wordBytes = 0;
    return true;
  }

  private void checkGreeting() {
    if (expecting == Expecting.MAGIC) {
      if (word != MAGIC) {
        throw new MalformedException(
            "it is not a Blackboard node's peer port, or only one end has credentials");
      }
      expecting = Expecting.VERSION;
    } else if (word == VERSION) {
      expecting = Expecting.FRAMES;
    } else {
      throw new MalformedException(
          "it speaks protocol %d and this build speaks %d".formatted(word, VERSION));
    }
  }
}
