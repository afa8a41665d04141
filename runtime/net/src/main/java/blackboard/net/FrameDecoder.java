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
  static final int VERSION = 3;

  /** A length is only a claim, so memory for a larger frame is taken as its bytes arrive. */
  private static final int FIRST_ALLOCATION_BYTES = 2 << 20;

  /** How much of a frame that finds no room is kept, so that its sender can be told. */
  private static final int HEAD_BYTES = 32;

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
  private @Nullable FrameRoom room;
  private int heldBytes;
  private boolean skipping;

  static byte[] greeting() {
    return ByteBuffer.allocate(2 * Integer.BYTES).putInt(MAGIC).putInt(VERSION).array();
  }

  /** From now on a large frame that finds no room there comes out as just its head. */
  void share(FrameRoom shared) {
    room = shared;
  }

  void allowLargeFrames() {
    mostFrameBytes = NioNetwork.MAX_LARGE_FRAME_BYTES;
    room = null;
  }

  /** The whole length of the last frame given, of which only the head may have been kept. */
  int frameBytes() {
    return frameBytes;
  }

  boolean holdsRoom() {
    return heldBytes > 0;
  }

  void giveRoomBack() {
    if (room != null) {
      room.giveBack(heldBytes);
    }
    heldBytes = 0;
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
        frameBytes = word;
        ByteBuffer whole = input.slice(input.position(), word);
        input.position(input.position() + word);
        return whole;
      } else {
        frameBytes = word;
        skipping = !findRoom();
        partial = new byte[skipping ? HEAD_BYTES : Math.min(frameBytes, FIRST_ALLOCATION_BYTES)];
        partialBytes = 0;
      }
    }
    return skipping ? skip(input, partial) : gather(input, partial);
  }

  private boolean findRoom() {
    if (room == null || frameBytes <= FrameRoom.SMALL_FRAME_BYTES) {
      return true;
    }
    heldBytes = frameBytes <= room.mostFrameBytes && room.take(frameBytes) ? frameBytes : 0;
    return holdsRoom();
  }

  private @Nullable ByteBuffer skip(ByteBuffer input, byte[] head) {
    int count = Math.min(input.remaining(), frameBytes - partialBytes);
    if (partialBytes < head.length) {
      input.get(input.position(), head, partialBytes, Math.min(count, head.length - partialBytes));
    }
    input.position(input.position() + count);
    partialBytes += count;
    partial = partialBytes < frameBytes ? head : null;
    return partial == null ? ByteBuffer.wrap(head) : null;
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
    if (partial != null) {
      return null;
    }
    giveRoomBack();
    return ByteBuffer.wrap(bytes);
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
          "it speaks protocol %d and this build speaks %d; run one release on both"
              .formatted(word, VERSION));
    }
  }
}
