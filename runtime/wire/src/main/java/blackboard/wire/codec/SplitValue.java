package blackboard.wire.codec;

import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A value's encoding, with its arrays of ints and longs left as arrays. Its bytes can be changed by
 * their offsets and then decoded, without encoding or decoding those arrays. An array is copied
 * when it is first changed, so the first value stays as it was and shares the others with the
 * second.
 */
public final class SplitValue {
  private static final int WORD = Integer.BYTES;

  /** One array, whose elements take the encoding's bytes from {@code start} to {@code end}. */
  private static final class Part {
    final int start;
    final int end;

    /** Where the rest of the bytes were when the array came. */
    final int restOffset;

    Object array;
    boolean isCopy;

    Part(Object array, int start, int end, int restOffset) {
      this.array = array;
      this.start = start;
      this.end = end;
      this.restOffset = restOffset;
    }

    /** A long is two words, the low one first. */
    int word(int index) {
      return array instanceof int[] ints
          ? ints[index]
          : (int) (((long[]) array)[index >> 1] >> ((index & 1) * Integer.SIZE));
    }

    Object copy() {
      if (!isCopy) {
        array = array instanceof int[] ints ? ints.clone() : ((long[]) array).clone();
        isCopy = true;
      }
      return array;
    }

    void add(int index, int amount) {
      if (copy() instanceof int[] ints) {
        ints[index] += amount;
      } else {
        long flipped = Integer.toUnsignedLong(word(index) ^ (word(index) + amount));
        ((long[]) array)[index >> 1] ^= flipped << ((index & 1) * Integer.SIZE);
      }
    }
  }

  private static final Part BEFORE_ALL = new Part(new int[0], 0, 0, 0);

  private final Codec<Object> codec;
  private final Output rest = new Output();
  private final List<Part> parts = new ArrayList<>();
  private int arrayBytes;

  /** The array of ints that was last added to, and where its bytes start. */
  private int[] ints = {};

  private int intsStart;

  private int decodedParts;
  private long objectBytes;

  /** The value's class must be one that {@link #suits}. */
  public SplitValue(Codec<Object> codec, Object value) {
    this.codec = codec;
    rest.split = this;
    codec.write(value, rest);
  }

  /** Whether the values of a class can share arrays, since decoding never changes one. */
  public static boolean suits(Class<?> type) {
    return PlainRecords.arePlain(type);
  }

  /** The length of the whole encoding. */
  public int length() {
    return rest.size() + arrayBytes;
  }

  /** The four bytes at an offset, the low one first. */
  public int word(int offset) {
    int word = 0;
    for (int i = 0; i < WORD; i++) {
      word |= byteAt(offset + i) << (i * Byte.SIZE);
    }
    return word;
  }

  /** Adds an amount to those four bytes. It is quick where they are an element of an array. */
  public void add(int offset, int amount) {
    // An offset before the array, or within an element, turns into an index past its end.
    int index = Integer.rotateRight(offset - intsStart, 2);
    if (index >= 0 && index < ints.length) {
      ints[index] += amount;
    } else {
      addElsewhere(offset, amount);
    }
  }

  private void addElsewhere(int offset, int amount) {
    Part part = partUpTo(offset);
    int within = offset - part.start;
    if (offset < part.end && within % WORD == 0) {
      part.add(within / WORD, amount);
      if (part.array instanceof int[] copy) {
        ints = copy;
        intsStart = part.start;
      }
    } else {
      setWord(offset, word(offset) + amount);
    }
  }

  public void setWord(int offset, int word) {
    for (int i = 0; i < WORD; i++) {
      setByte(offset + i, (word >>> (i * Byte.SIZE)) & 0xff);
    }
  }

  private int byteAt(int offset) {
    Part part = partUpTo(offset);
    int within = offset - part.start;
    return offset < part.end
        ? (part.word(within / WORD) >>> (within % WORD * Byte.SIZE)) & 0xff
        : Byte.toUnsignedInt(rest.array()[part.restOffset + offset - part.end]);
  }

  private void setByte(int offset, int value) {
    int change = value - byteAt(offset);
    Part part = partUpTo(offset);
    int within = offset - part.start;
    if (offset >= part.end) {
      rest.array()[part.restOffset + offset - part.end] = (byte) value;
    } else if (change != 0) {
      part.add(within / WORD, change << (within % WORD * Byte.SIZE));
    }
  }

  /** The last part that starts at or before an offset. */
  private Part partUpTo(int offset) {
    int low = 0;
    int high = parts.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (parts.get(middle).start <= offset) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low == 0 ? BEFORE_ALL : parts.get(low - 1);
  }

  /**
   * The value that the bytes now encode. It is null if the changes have moved an array or altered
   * its length, if a record refuses them, or if the value would not give the same bytes back.
   */
  public @Nullable Object decode() {
    var in = new Input(rest.array(), 0, rest.size());
    in.split = this;
    decodedParts = 0;
    try {
      Object value = codec.readAll(in);
      objectBytes = in.objectBytes();
      return isSameAs(new SplitValue(codec, value)) ? value : null;
    } catch (MalformedException _) {
      return null;
    }
  }

  /** As {@link Input#objectBytes}, for the value that was last decoded. */
  public long objectBytes() {
    return objectBytes;
  }

  private boolean isSameAs(SplitValue other) {
    boolean same =
        parts.size() == other.parts.size()
            && Arrays.equals(
                rest.array(), 0, rest.size(), other.rest.array(), 0, other.rest.size());
    for (int i = 0; same && i < parts.size(); i++) {
      Part part = other.parts.get(i);
      same = part.array == parts.get(i).array && part.start == parts.get(i).start;
    }
    return same;
  }

  /** Takes an array that is being encoded. An empty one is only its length. */
  void leaveOut(Object array, int length, int width) {
    rest.unsigned(length);
    if (length > 0) {
      parts.add(new Part(array, length(), length() + length * width, rest.size()));
      arrayBytes += length * width;
    }
  }

  /** Gives the array that is being decoded, which must be the next that was left out. */
  Object putBack(Input in, Class<?> element) {
    long length = in.unsigned();
    if (length == 0) {
      return element == int.class ? PlainCodec.NO_INTS : PlainCodec.NO_LONGS;
    }
    Part part = decodedParts < parts.size() ? parts.get(decodedParts++) : BEFORE_ALL;
    if (part.restOffset != in.position()
        || part.array.getClass().componentType() != element
        || Array.getLength(part.array) != length) {
      throw new MalformedException("the changes have moved an array");
    }
    return part.array;
  }
}
