package blackboard.wire.space;

import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.SplitValue;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * How a row differs from an earlier one of the same length. Large rows are arrays of numbers, and
 * numbers that change together often change by the same amount. So a patch gives, for each changed
 * word of four bytes, what was added to it, and names a recent amount instead of repeating it.
 *
 * <p>There are three forms, and every reader takes all. One who knows what has changed writes a
 * {@link ColumnPatch} or a {@link RepeatPatch} if the level allows. Rows that are compared give
 * this one:
 *
 * <pre>
 * | gap: 3 bits | amount: 5 bits | long gap, if any | new amount, if any |
 * </pre>
 *
 * <p>The gap counts the unchanged words since the last step. {@code LONG_GAP} is followed by a
 * count of bytes plus one, or by 0 to end the patch. The amount is a slot of the recent ones, or
 * says that a new one follows, in two bytes or in four.
 */
public final class Patch {
  /** Below this a patch saves too little to pay for finding it. */
  private static final int MIN_BYTES = 256;

  private static final int WORD = Integer.BYTES;
  private static final int LONG_GAP = 7;
  private static final int AMOUNT_BITS = 5;
  private static final int CODES = (1 << AMOUNT_BITS) - 1;
  private static final int SLOTS = 30;
  private static final int NEW_SHORT = 30;
  private static final int NEW_INT = 31;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private Patch() {}

  /** Whether a patch can describe this change and is worth making. */
  public static boolean suits(int lengthBefore, int lengthAfter) {
    return lengthBefore == lengthAfter && lengthAfter >= MIN_BYTES;
  }

  public static byte[] between(byte[] before, byte[] after) {
    var patch = new StepWriter();
    int gap;
    while ((gap = gap(before, after, patch.done)) >= 0) {
      int at = Math.min(patch.done + gap, after.length - WORD);
      patch.step(gap, word(after, at) - word(before, at));
      patch.done = at + WORD;
    }
    return patch.finish();
  }

  /** Makes a patch for one who knows what has changed. */
  public sealed interface Writer permits StepWriter, ColumnWriter, RepeatWriter {
    /** Its writer is good until the next begins. */
    static Writer inColumns() {
      return ColumnWriter.begin();
    }

    /** For thousands of stretches, which may well be the lines of a matrix. */
    static Writer forManyStretches() {
      return new RepeatWriter();
    }

    /** The plainest form, which shares no buffer. */
    static Writer inSteps() {
      return new StepWriter();
    }

    /** Adds an amount to the word at an offset, which lies after those before it. */
    void add(int offset, int amount);

    /** The same for one or more words side by side. */
    void addToEach(int offset, int words, int amount);

    byte[] finish();
  }

  private static final class StepWriter implements Writer {
    private static final int LONGEST_STEP_BYTES = 10;

    private final int[] recent = new int[SLOTS];
    private byte[] bytes = new byte[256];
    private int size;
    private int done;

    @Override
    public void add(int offset, int amount) {
      step(offset - done, amount);
      done = offset + WORD;
    }

    @Override
    public void addToEach(int offset, int words, int amount) {
      add(offset, amount);
      int end = size + words - 1;
      if (end > bytes.length) {
        bytes = Arrays.copyOf(bytes, 2 * end);
      }
      Arrays.fill(bytes, size, end, (byte) slot(amount));
      size = end;
      done = offset + words * WORD;
    }

    private void step(int gap, int amount) {
      if (size + LONGEST_STEP_BYTES > bytes.length) {
        bytes = Arrays.copyOf(bytes, 4 * bytes.length);
      }
      int code = slot(amount);
      if (recent[code] != amount) {
        recent[code] = amount;
        code = amount == (short) amount ? NEW_SHORT : NEW_INT;
      }
      byte[] to = bytes;
      int at = size;
      if (gap % WORD == 0 && gap < LONG_GAP * WORD) {
        to[at++] = (byte) ((gap / WORD) << AMOUNT_BITS | code);
      } else {
        to[at++] = (byte) (LONG_GAP << AMOUNT_BITS | code);
        int rest = gap + 1;
        for (; rest > 0x7f; rest >>>= 7) {
          to[at++] = (byte) (rest | 0x80);
        }
        to[at++] = (byte) rest;
      }
      if (code >= SLOTS) {
        WORDS.set(to, at, amount);
        at += code == NEW_SHORT ? Short.BYTES : WORD;
      }
      size = at;
    }

    @Override
    public byte[] finish() {
      byte[] patch = Arrays.copyOf(bytes, size + 2);
      patch[size] = (byte) (LONG_GAP << AMOUNT_BITS);
      patch[size + 1] = 0;
      return patch;
    }
  }

  /**
   * The bytes to pass over, or -1 if no difference is left. After a pause, words start afresh at
   * the first byte that differs: most likely the low byte of a number, wherever its array began.
   */
  private static int gap(byte[] before, byte[] after, int from) {
    if (from + 2 * WORD <= after.length) {
      if (word(before, from) != word(after, from)) {
        return 0;
      }
      if (word(before, from + WORD) != word(after, from + WORD)) {
        return WORD;
      }
    }
    return Arrays.mismatch(before, from, after.length, after, from, after.length);
  }

  private static int word(byte[] bytes, int at) {
    return (int) WORDS.get(bytes, at);
  }

  private static int slot(int amount) {
    return (int) ((Integer.toUnsignedLong(amount * 0x9e3779b1) * SLOTS) >>> Integer.SIZE);
  }

  /** The patch that changes nothing. */
  public static byte[] empty() {
    return new byte[] {(byte) (LONG_GAP << AMOUNT_BITS), 0};
  }

  /** Whether a patch changes nothing: its end mark is all there is. */
  public static boolean isEmpty(byte[] patch) {
    return patch.length == 2;
  }

  /** Returns the patched row and leaves {@code before} as it is. */
  public static byte[] apply(byte[] before, byte[] patch) {
    byte[] after = before.clone();
    applyInPlace(after, patch);
    return after;
  }

  /** Takes the next patch from an input, having checked that it fits a row of some length. */
  public static byte[] read(Input in, int rowLength) {
    int start = in.position();
    if (ColumnPatch.startsAt(in.array(), start)) {
      return Arrays.copyOfRange(in.array(), start, new ColumnPatch(in).walk(in, rowLength, 1));
    }
    if (RepeatPatch.startsAt(in.array(), start)) {
      return Arrays.copyOfRange(in.array(), start, new RepeatPatch(in).walk(in, rowLength, 1));
    }
    int last = rowLength - WORD;
    int done = 0;
    while (true) {
      int step = Byte.toUnsignedInt(in.fixedByte());
      int words = step >>> AMOUNT_BITS;
      long gap = words == LONG_GAP ? in.unsigned() - 1 : (long) words * WORD;
      if (gap == -1) {
        return Arrays.copyOfRange(in.array(), start, in.position());
      }
      checkGap(gap, done, rowLength);
      if ((step & CODES) >= SLOTS) {
        in.skip((step & CODES) == NEW_INT ? WORD : Short.BYTES);
      }
      done = Math.min(done + (int) gap, last) + WORD;
    }
  }

  /** A patch that does not fit would leave the row half changed, so {@link #read} it first. */
  public static void applyInPlace(byte[] row, byte[] patch) {
    applyInPlace(row, row.length, patch);
  }

  /** The same for a row that fills only the start of its array. */
  public static void applyInPlace(byte[] row, int length, byte[] patch) {
    walk(patch, 0, length, row, 1);
  }

  /** The same for a row that is held as a value. */
  public static void applyInPlace(SplitValue row, byte[] patch) {
    int length = row.length();
    walk(patch, 0, length, length < WORD ? 0 : row.word(length - WORD), row, 1);
  }

  /** Changes a row by the next patch of an input, or else throws and leaves it as it was. */
  public static void applyNext(Input in, byte[] row) {
    int start = in.position();
    try {
      in.skip(walk(in.array(), start, row.length, row, 1) - start);
    } catch (MalformedException e) {
      // This stops at the same step. Checking first would take a second pass over every patch.
      undoInPlace(row, in.array(), start);
      throw e;
    }
  }

  /** Turns a row back into the one that the patch at an offset was written from. */
  public static void undoInPlace(byte[] row, byte[] patch, int offset) {
    walk(patch, offset, row.length, row, -1);
  }

  /** Adds or subtracts a patch's amounts, and returns where the patch ends. */
  private static int walk(byte[] patch, int offset, int length, byte[] row, int sign) {
    return walk(patch, offset, length, length < WORD ? 0 : word(row, length - WORD), row, sign);
  }

  /**
   * The last word may overlap the one before it, so it is read before that one changes.
   *
   * @param row is bytes or a {@link SplitValue}; an interface over both made patching a quarter
   *     slower
   */
  private static int walk(
      byte[] patch, int offset, int length, int lastWord, Object row, int sign) {
    if (ColumnPatch.startsAt(patch, offset)) {
      var in = new Input(patch, offset, patch.length - offset);
      return new ColumnPatch(in).walk(row, length, sign);
    }
    if (RepeatPatch.startsAt(patch, offset)) {
      var in = new Input(patch, offset, patch.length - offset);
      return new RepeatPatch(in).walk(row, length, sign);
    }
    int last = length - WORD;
    int[] recent = new int[SLOTS];
    int done = 0;
    int next = offset;
    try {
      while (true) {
        int step = Byte.toUnsignedInt(patch[next++]);
        long gap = (long) (step >>> AMOUNT_BITS) * WORD;
        if (gap == LONG_GAP * WORD) {
          gap = -1;
          int shift = 0;
          do {
            gap += (patch[next] & 0x7fL) << shift;
            shift += 7;
          } while (patch[next++] < 0);
          if (gap == -1) {
            return next;
          }
        }
        checkGap(gap, done, length);
        int code = step & CODES;
        int amount;
        if (code < SLOTS) {
          amount = recent[code];
        } else {
          // The end mark follows, so there are always four bytes to read.
          amount = code == NEW_INT ? word(patch, next) : (short) word(patch, next);
          next += code == NEW_INT ? WORD : Short.BYTES;
          recent[slot(amount)] = amount;
        }
        int at = Math.min(done + (int) gap, last);
        if (row instanceof byte[] bytes) {
          WORDS.set(bytes, at, (at == last ? lastWord : word(bytes, at)) + sign * amount);
        } else if (at == last) {
          ((SplitValue) row).setWord(at, lastWord + sign * amount);
        } else {
          ((SplitValue) row).add(at, sign * amount);
        }
        done = at + WORD;
      }
    } catch (IndexOutOfBoundsException e) {
      throw new MalformedException("a patch is cut short", e);
    }
  }

  private static void checkGap(long gap, int done, int length) {
    if (gap < 0 || gap >= length - done || length < WORD) {
      throw new MalformedException("a patch runs past its row of " + length + " bytes");
    }
  }
}
