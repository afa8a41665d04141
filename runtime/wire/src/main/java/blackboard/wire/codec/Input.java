package blackboard.wire.codec;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads what an {@link Output} wrote. Bad bytes throw {@link MalformedException}, and no length in
 * them can make it allocate more than they could hold.
 */
public final class Input {
  private static final int REPORTED_BYTES = 64 << 10;
  private static final int LINE_BYTES = 64;
  private static final int MOST_WARMED_BYTES = 16 << 10;

  private byte[] bytes;
  private int position;
  private int end;
  int depth;

  /** How many more items all lists together may have. */
  long itemsLeft = Long.MAX_VALUE;

  long unpackedBytes;

  /** Only keeps the compiler from leaving out the reads of {@link #warm}. */
  int warmedSum;

  private long objectBytes;
  private long reportedBytes;
  private @Nullable LongConsumer meter;

  /** If there is one, it takes the arrays of ints and longs. */
  @Nullable Outline outline;

  /** If there is one, it has the arrays of ints and longs, which the bytes lack. */
  @Nullable SplitValue split;

  /** If there is one, these are its bytes, and not the stored ones. */
  @Nullable Rearranged rearranged;

  public Input(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public Input(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.position = Objects.checkFromIndexSize(offset, length, bytes.length);
    this.end = offset + length;
  }

  /** Starts again on other bytes. */
  public void moveTo(byte[] other, int offset, int length) {
    position = Objects.checkFromIndexSize(offset, length, other.length);
    bytes = other;
    end = offset + length;
    depth = 0;
  }

  /** Reads a buffer's remaining bytes without moving its position. A direct buffer is copied. */
  public static Input of(ByteBuffer buffer) {
    if (buffer.hasArray()) {
      return new Input(
          buffer.array(), buffer.arrayOffset() + buffer.position(), buffer.remaining());
    }
    var copy = new byte[buffer.remaining()];
    buffer.get(buffer.position(), copy);
    return new Input(copy);
  }

  /** The backing array. */
  public byte[] array() {
    return bytes;
  }

  /** The index in {@link #array} of the next byte. */
  public int position() {
    return position;
  }

  /** How much more memory than bytes the packed arrays that it has read take. */
  public long unpackedBytes() {
    return unpackedBytes;
  }

  /** Roughly how much more memory than bytes all that it has read takes. */
  public long objectBytes() {
    return objectBytes;
  }

  /** Decodes a whole value, and tells a meter of its memory as that grows. The meter may throw. */
  public <T> T readAll(Codec<T> codec, LongConsumer newMeter) {
    meter = newMeter;
    newMeter.accept(remaining());
    T value = codec.readAll(this);
    newMeter.accept(objectBytes - reportedBytes);
    return value;
  }

  /** Decodes bytes that stand for another input's, which counts their objects. */
  <T> T readAllFor(Input stored, Codec<T> codec) {
    stored.objectBytes -= remaining();
    return readAll(codec, stored::allocates);
  }

  /** Notes memory that is about to be taken, beyond as much as the value's bytes. */
  void allocates(long more) {
    objectBytes += more;
    if (meter != null && objectBytes - reportedBytes > REPORTED_BYTES) {
      meter.accept(objectBytes - reportedBytes);
      reportedBytes = objectBytes;
    }
  }

  void unpacks(long more) {
    unpackedBytes += more;
    allocates(more);
  }

  /** Whether an {@link Outline} is being made of these bytes. */
  public boolean isOutlined() {
    return outline != null;
  }

  int storedPosition(int at) {
    return rearranged == null ? at : rearranged.storedPosition(at);
  }

  /**
   * Reads a byte from each cache line of what remains, unless that is much. Memory then sends them
   * all at once, where decoding would wait for one array's length after another.
   */
  public void warm() {
    if (remaining() > LINE_BYTES && remaining() <= MOST_WARMED_BYTES) {
      int sum = 0;
      for (int at = position + LINE_BYTES; at < end; at += LINE_BYTES) {
        sum += bytes[at];
      }
      warmedSum = sum;
    }
  }

  public int remaining() {
    return end - position;
  }

  public boolean hasRemaining() {
    return position < end;
  }

  /** Passes over some bytes and returns the index in {@link #array} of the first. */
  public int skip(int length) {
    int at = position;
    if (length < 0 || length > end - at) {
      throw new MalformedException("needed " + length + " bytes, but " + (end - at) + " are left");
    }
    position = at + length;
    return at;
  }

  public byte fixedByte() {
    return bytes[skip(1)];
  }

  public boolean bool() {
    return below(2) == 1;
  }

  public int fixedInt() {
    return (int) Output.INTS.get(bytes, skip(4));
  }

  public long fixedLong() {
    return (long) Output.LONGS.get(bytes, skip(8));
  }

  public long varLong() {
    long zigzag = unsigned();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  public int varInt() {
    long value = varLong();
    if (value != (int) value) {
      throw new MalformedException(value + " does not fit an int");
    }
    return (int) value;
  }

  public long unsigned() {
    byte[] from = bytes;
    int at = position;
    long value = 0;
    int shift = 0;
    while (at < end && shift < 64) {
      byte next = from[at++];
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        position = at;
        return value;
      }
      shift += 7;
    }
    throw new MalformedException("an integer is cut short or too long");
  }

  /** An unsigned count of things that follow and take at least a byte each. */
  public int count() {
    long count = unsigned();
    if (count < 0 || count > remaining()) {
      throw new MalformedException("a length of " + count + " with " + remaining() + " bytes left");
    }
    return (int) count;
  }

  public byte[] bytes() {
    return raw(count());
  }

  public byte[] raw(int length) {
    int at = skip(length);
    return Arrays.copyOfRange(bytes, at, at + length);
  }

  public String string() {
    int length = count();
    return new String(bytes, skip(length), length, StandardCharsets.UTF_8);
  }

  /** An unsigned choice among so many cases. */
  public int below(int cases) {
    long choice = unsigned();
    if (choice < 0 || choice >= cases) {
      throw new MalformedException("case " + choice + " of a type that has " + cases);
    }
    return (int) choice;
  }

  /** Reads an array's length and returns its elements' bytes. */
  ByteBuffer elements(int width) {
    int length = (int) Math.min(Integer.MAX_VALUE, (long) count() * width);
    return ByteBuffer.wrap(bytes, skip(length), length).order(ByteOrder.LITTLE_ENDIAN);
  }
}
