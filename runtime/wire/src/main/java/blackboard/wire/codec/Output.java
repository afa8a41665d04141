package blackboard.wire.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Growable bytes. {@link Input} has a method of the same name to read back each kind of value. */
public final class Output {
  static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int MAX_BYTES = Integer.MAX_VALUE - 64;

  private byte[] bytes;
  private int size;
  int depth;

  /** Whether a string was written that UTF-8 cannot spell. A message may be; data may not. */
  boolean garbled;

  /** Whether all NaNs in arrays are written alike, for bytes that are compared and not stored. */
  boolean oneNaN;

  /** If there is one, it takes the arrays of ints and longs. */
  @Nullable SplitValue split;

  public Output() {
    this(64);
  }

  public Output(int capacity) {
    bytes = new byte[capacity];
  }

  public int size() {
    return size;
  }

  /** The backing array, valid up to {@link #size} and until the next write. */
  public byte[] array() {
    return bytes;
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }

  public void reset() {
    size = 0;
  }

  /** Writes the low eight bits. */
  public void fixedByte(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
  }

  public void bool(boolean value) {
    fixedByte(value ? 1 : 0);
  }

  public void fixedInt(int value) {
    reserve(4);
    INTS.set(bytes, size, value);
    size += 4;
  }

  /** Overwrites four bytes that were written earlier, such as a length not known at the time. */
  public void fixedIntAt(int offset, int value) {
    INTS.set(bytes, Objects.checkFromIndexSize(offset, 4, size), value);
  }

  public void fixedLong(long value) {
    reserve(8);
    LONGS.set(bytes, size, value);
    size += 8;
  }

  /** A signed integer, the shorter the nearer it is to zero. */
  public void varLong(long value) {
    unsigned((value << 1) ^ (value >> 63));
  }

  public void varInt(int value) {
    varLong(value);
  }

  /** An unsigned integer, seven bits to a byte. */
  public void unsigned(long value) {
    reserve(10);
    byte[] to = bytes;
    int at = size;
    long rest = value;
    while ((rest & ~0x7fL) != 0) {
      to[at++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    to[at] = (byte) rest;
    size = at + 1;
  }

  /** The array's length, then its bytes. */
  public void bytes(byte[] value) {
    bytes(value, 0, value.length);
  }

  /** The length, then the bytes. */
  public void bytes(byte[] from, int offset, int length) {
    unsigned(length);
    raw(from, offset, length);
  }

  /** The bytes alone, without their length. */
  public void raw(byte[] value) {
    raw(value, 0, value.length);
  }

  /** The bytes alone, without their length. */
  public void raw(byte[] from, int offset, int length) {
    reserve(length);
    System.arraycopy(from, offset, bytes, size, length);
    size += length;
  }

  public void string(String value) {
    garbled |= !canSpell(value);
    bytes(value.getBytes(StandardCharsets.UTF_8));
  }

  /** Whether a text is free of halves of surrogate pairs, which UTF-8 turns into {@code ?}. */
  public static boolean canSpell(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))
          && Character.isBmpCodePoint(text.codePointAt(i++))) {
        return false;
      }
    }
    return true;
  }

  void beginExact() {
    garbled = false;
  }

  /** Refuses what was written since {@link #beginExact} if it would be read back otherwise. */
  void endExact() {
    if (garbled) {
      throw new IllegalArgumentException(
          "a string holds half a surrogate pair; cut text between code points");
    }
  }

  /** Writes an array's length and returns the room for its elements, which the caller fills. */
  ByteBuffer elements(int count, int width) {
    unsigned(count);
    long length = (long) count * width;
    reserve(length);
    var room = ByteBuffer.wrap(bytes, size, (int) length).order(ByteOrder.LITTLE_ENDIAN);
    size += (int) length;
    return room;
  }

  private void reserve(long more) {
    if (more > bytes.length - size) {
      grow(size + more);
    }
  }

  private void grow(long needed) {
    if (needed > MAX_BYTES) {
      throw new PastLimitException("a value of " + needed + " bytes is too large to encode");
    }
    bytes = Arrays.copyOf(bytes, (int) Math.min(MAX_BYTES, Math.max(needed + 32, 2L * size)));
  }
}
