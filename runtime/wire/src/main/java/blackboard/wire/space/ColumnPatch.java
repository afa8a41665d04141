package blackboard.wire.space;

import blackboard.wire.codec.Since;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.SplitValue;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The form of a {@link Patch} that is written and applied with no branch on its content. Each kind
 * of field has a column of its own (journal/patches-in-columns.md).
 *
 * <pre>
 * | mark | the four columns' sizes | stretches | long gaps | steps | amounts |
 * stretch: | bytes to pass over | steps, less one | further words that get the last amount |
 * step:    | gap: 3 bits | age: 5 bits |
 * </pre>
 *
 * <p>A step passes over its gap of words and adds to the next. {@code LONG_GAP} is lengthened by
 * the next byte of the long gaps. Age 0 takes the next amount, 1 the one taken last, and so on.
 */
@Since(7)
final class ColumnPatch {
  /** To the first form this is an end mark with an amount, which none of its writers makes. */
  static final byte[] MARK = {(byte) 0xe1, 0};

  static final int WORD = Integer.BYTES;
  private static final int GAP_BITS = 3;
  static final int AGE_BITS = 5;
  static final int OLDEST = (1 << AGE_BITS) - 1;
  static final int LONG_GAP = 7;
  static final int LONGEST_GAP = LONG_GAP + 0xff;

  static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] patch;
  private final Input stretches;
  private final int stepsStart;
  private final int amountsStart;
  private final int end;

  // Places in the patch.
  private int nextGap;
  private int nextStep;
  private int nextAmount;
  private int lastAmount;

  /** The offset in the row after the last word that was changed. */
  private int done;

  /** Takes the next patch of an input. */
  ColumnPatch(Input in) {
    in.skip(MARK.length);
    int stretchBytes = in.count();
    int gaps = in.count();
    int steps = in.count();
    int amounts = in.count();
    patch = in.array();
    stretches = new Input(patch, in.skip(stretchBytes), stretchBytes);
    nextGap = in.skip(gaps);
    stepsStart = in.skip(steps);
    amountsStart = in.skip((int) Math.min(Integer.MAX_VALUE, (long) amounts * WORD));
    end = in.position();
    nextStep = stepsStart;
    nextAmount = amountsStart;
    lastAmount = amountsStart;
  }

  static boolean startsAt(byte[] bytes, int offset) {
    return offset + 1 < bytes.length && bytes[offset] == MARK[0] && bytes[offset + 1] == MARK[1];
  }

  /**
   * Adds or subtracts the amounts, and returns where the patch ends. A patch that does not fit
   * stops at the same word either way.
   *
   * @param row is bytes, a {@link SplitValue}, or anything else to only check the patch
   */
  int walk(Object row, int length, int sign) {
    try {
      while (stretches.hasRemaining()) {
        done += stretches.below(length - done);
        takeSteps(row, length, sign, stretches.below(amountsStart - nextStep) + 1);
        repeat(row, sign, stretches.below((length - done) / WORD + 1));
      }
    } catch (IndexOutOfBoundsException e) {
      throw new MalformedException("a patch runs past its amounts, or its row of " + length, e);
    }
    if (nextGap != stepsStart || nextStep != amountsStart || nextAmount != end) {
      throw new MalformedException("a patch's columns do not match");
    }
    return end;
  }

  /** Only arrays' bounds are checked at each step. The rest can wait, since it can be undone. */
  private void takeSteps(Object row, int length, int sign, int count) {
    byte[] bytes = patch;
    long at = done - WORD;
    int gaps = nextGap;
    int amounts = nextAmount;
    int source = lastAmount;
    int leastSource = source;
    for (int next = nextStep, limit = next + count; next != limit; next++) {
      int step = Byte.toUnsignedInt(bytes[next]);
      int words = (step >>> AGE_BITS) + 1;
      int isLong = words >>> GAP_BITS;
      // The steps follow the long gaps, so there is always a byte to read.
      at += (long) (words + Byte.toUnsignedInt(bytes[gaps]) * isLong) * WORD;
      gaps += isLong;
      int age = step & OLDEST;
      source = amounts - age * WORD;
      amounts += ((age - 1) >>> 31) * WORD;
      leastSource = Math.min(leastSource, source);
      add(row, (int) at, sign * (int) WORDS.get(bytes, source));
    }
    if (at > length - WORD || leastSource < amountsStart || amounts > end) {
      throw new MalformedException("a patch runs past its amounts, or its row of " + length);
    }
    done = (int) at + WORD;
    nextStep += count;
    nextGap = gaps;
    nextAmount = amounts;
    lastAmount = source;
  }

  private void repeat(Object row, int sign, int words) {
    int amount = sign * (int) WORDS.get(patch, lastAmount);
    for (int at = done, limit = at + words * WORD; at != limit; at += WORD) {
      add(row, at, amount);
    }
    done += words * WORD;
  }

  private static void add(Object row, int at, int amount) {
    if (row instanceof byte[] bytes) {
      WORDS.set(bytes, at, (int) WORDS.get(bytes, at) + amount);
    } else if (row instanceof SplitValue split) {
      split.add(at, amount);
    }
  }
}
