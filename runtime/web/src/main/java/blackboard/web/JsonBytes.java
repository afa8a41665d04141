package blackboard.web;

import java.util.Arrays;

/**
 * JSON that is put together by hand, for replies that are thousands or millions of numbers. A
 * fraction is written from its digits, since printing a double costs several times as much.
 */
public final class JsonBytes {
  /** A sign, nineteen digits and a point. */
  private static final int LONGEST_NUMBER = 21;

  private static final long[] POWERS_OF_TEN = new long[19];

  static {
    Arrays.setAll(POWERS_OF_TEN, power -> Math.powExact(10L, power));
  }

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
    makeRoom(LONGEST_NUMBER);
    if (value < 0) bytes[size++] = '-';
    long rest = Math.absExact(value);
    // A bit is 1233/4096 of a digit.
    int guess = ((Long.SIZE - Long.numberOfLeadingZeros(rest)) * 1233) >>> 12;
    digits(rest, (rest | 1) >= POWERS_OF_TEN[guess] ? guess + 1 : guess);
    return this;
  }

  /** Appends a count of tenths as a decimal. */
  public JsonBytes tenths(long count) {
    return decimal(count, 1, 10);
  }

  public JsonBytes thousandths(long count) {
    return decimal(count, 3, 1000);
  }

  /** Appends a count of millionths as a decimal. */
  public JsonBytes sixPlaces(int count) {
    return decimal(count, 6, 1_000_000);
  }

  /** The same, with no needless zeros after the first place. */
  public JsonBytes millionths(int count) {
    sixPlaces(count);
    while (bytes[size - 1] == '0' && bytes[size - 2] != '.') size--;
    return this;
  }

  /** The unit is ten to the power of the places. As a constant, it costs no division. */
  private JsonBytes decimal(long count, int places, int unit) {
    if (count < 0) raw('-');
    long whole = Math.absExact(count) / unit;
    number(whole).raw('.').makeRoom(places);
    digits(Math.absExact(count) - whole * unit, places);
    return this;
  }

  private void digits(long value, int count) {
    byte[] out = bytes;
    int first = size;
    int end = first + count;
    size = end;
    long rest = value;
    for (; end - first >= 2; end -= 2, rest /= 100) {
      int two = (int) (rest % 100);
      out[end - 2] = (byte) ('0' + two / 10);
      out[end - 1] = (byte) ('0' + two % 10);
    }
    if (end > first) out[first] = (byte) ('0' + rest);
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
