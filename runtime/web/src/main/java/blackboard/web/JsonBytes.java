package blackboard.web;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * JSON that is put together by hand, for replies that are thousands or millions of numbers. A
 * fraction is written from its digits, since printing a double costs several times as much.
 */
public final class JsonBytes {
  /** A sign, nineteen digits and a point, and the rest of a word that is written past them. */
  private static final int NUMBER_ROOM = 21 + Long.BYTES;

  /** Digits are worked out eight at a time, one in each byte of a word. */
  private static final int WORD_LIMIT = 100_000_000;

  private static final long ZEROS = 0x3030_3030_3030_3030L;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes;
  private int size;

  public JsonBytes(int expectedBytes) {
    bytes = new byte[expectedBytes];
  }

  /** Appends ASCII text as it is. */
  @SuppressWarnings("deprecation") // It is right for ASCII, and the only way that makes no copy.
  public JsonBytes raw(String text) {
    makeRoom(text.length());
    text.getBytes(0, text.length(), bytes, size);
    size += text.length();
    return this;
  }

  /** Appends a string whose text is ASCII and needs no escapes. */
  @SuppressWarnings("deprecation") // As above.
  public JsonBytes quoted(String text) {
    int length = text.length();
    makeRoom(length + 2);
    bytes[size] = '"';
    text.getBytes(0, length, bytes, size + 1);
    bytes[size + length + 1] = '"';
    size += length + 2;
    return this;
  }

  /** Appends the start of some JSON that is encoded already. */
  public JsonBytes raw(byte[] encoded, int length) {
    makeRoom(length);
    System.arraycopy(encoded, 0, bytes, size, length);
    size += length;
    return this;
  }

  public JsonBytes raw(char mark) {
    makeRoom(1);
    bytes[size++] = (byte) mark;
    return this;
  }

  /** Appends a comma, unless the next item is the first of its array. */
  public JsonBytes beforeItem(int index) {
    return index == 0 ? this : raw(',');
  }

  /** Appends a comma, unless what came last opens the document, a bracket or a field. */
  public JsonBytes beforeNext() {
    int last = size == 0 ? '[' : bytes[size - 1];
    return last == '[' || last == '{' || last == ':' ? this : raw(',');
  }

  /** The value must not be {@link Long#MIN_VALUE}. */
  public JsonBytes number(long value) {
    return decimal(value, 0);
  }

  /** Appends a count of tenths as a decimal. */
  public JsonBytes tenths(long count) {
    return decimal(count, 1);
  }

  public JsonBytes thousandths(long count) {
    return decimal(count, 3);
  }

  /** Appends a count of millionths as a decimal. */
  public JsonBytes sixPlaces(int count) {
    return decimal(count, 6);
  }

  /** The same, with no needless zeros after the first place. */
  public JsonBytes millionths(int count) {
    sixPlaces(count);
    while (bytes[size - 1] == '0' && bytes[size - 2] != '.') size--;
    return this;
  }

  /** There are fewer than eight places. */
  private JsonBytes decimal(long count, int places) {
    makeRoom(NUMBER_ROOM);
    if (count < 0) bytes[size++] = '-';
    long rest = Math.absExact(count);
    long word;
    int zeros = 0;
    if (rest < WORD_LIMIT) {
      word = digitsOf(rest);
      zeros = Math.min(Long.numberOfTrailingZeros(word) / Byte.SIZE, Long.BYTES - 1 - places);
    } else {
      number(rest / WORD_LIMIT);
      word = digitsOf(rest % WORD_LIMIT);
    }
    word |= ZEROS;
    WORDS.set(bytes, size, word >>> (Byte.SIZE * zeros));
    size += Long.BYTES - zeros - places;
    if (places > 0) {
      long fraction = word >>> (Long.SIZE - Byte.SIZE * places);
      WORDS.set(bytes, size, (fraction << Byte.SIZE) | '.');
      size += 1 + places;
    }
    return this;
  }

  /**
   * The eight digits of a number, the first in the lowest byte. All parts of the word are split at
   * once, in halves and again; 10,486 / 2^20 is a hundredth and 103 / 2^10 a tenth, closely enough.
   */
  private static long digitsOf(long number) {
    long high = number / 10_000;
    long fours = high | ((number - high * 10_000) << 32);
    long hundreds = ((fours * 10_486) >>> 20) & 0x7F_0000_007FL;
    long twos = hundreds | ((fours - hundreds * 100) << 16);
    long tens = ((twos * 103) >>> 10) & 0xF_000F_000F_000FL;
    return tens | ((twos - tens * 10) << 8);
  }

  private void makeRoom(int more) {
    if (bytes.length - size < more) bytes = Arrays.copyOf(bytes, 2 * size + more);
  }

  public int size() {
    return size;
  }

  /** Gives what has been appended, and begins again. */
  public byte[] take() {
    byte[] taken = Arrays.copyOf(bytes, size);
    size = 0;
    return taken;
  }
}
