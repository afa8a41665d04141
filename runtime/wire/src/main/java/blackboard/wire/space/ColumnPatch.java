package blackboard.wire.space;

import blackboard.wire.codec.Since;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.SplitValue;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The form of a {@link Patch} whose steps all look alike, so that applying one takes a dozen
 * instructions and no branch (journal/patches-in-columns.md).
 *
 * <pre>
 * | mark | the three columns' sizes | stretches | steps | amounts |
 * stretch: | bytes to pass over | first amount | steps, less one | repeats |
 * step:    | words to pass over: 1 byte | amount, counted from the stretch's first: 1 byte |
 * </pre>
 *
 * <p>Each step adds its amount to one word. The repeats are further words that get the last one.
 */
@Since(7)
final class ColumnPatch {
  /** To the first form this is an end mark with an amount, which none of its writers makes. */
  static final byte[] MARK = {(byte) 0xe1, 0};

  static final int WORD = Integer.BYTES;
  static final int STEP = Character.BYTES;

  static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle STEPS =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] patch;
  private final Input stretches;
  private final int amountsStart;
  private final int end;
  private int nextStep;

  /** The offset in the row after the last word that was changed. */
  private int done;

  /** Takes the next patch of an input. */
  ColumnPatch(Input in) {
    in.skip(MARK.length);
    int stretchBytes = in.count();
    int stepBytes = in.count();
    int amountBytes = in.count();
    patch = in.array();
    stretches = new Input(patch, in.skip(stretchBytes), stretchBytes);
    nextStep = in.skip(stepBytes);
    amountsStart = in.skip(amountBytes);
    end = in.position();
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
        int amounts = amountsStart + WORD * stretches.below((end - amountsStart) / WORD);
        int steps = stretches.below((amountsStart - nextStep) / STEP) + 1;
        int last = takeSteps(row, length, sign, amounts, steps);
        repeat(row, last, stretches.below((length - done) / WORD + 1));
      }
    } catch (IndexOutOfBoundsException _) {
      throw misfit(length);
    }
    return end;
  }

  /** Returns what it added last. Only arrays' bounds are checked at each step. */
  private int takeSteps(Object row, int length, int sign, int amounts, int count) {
    byte[] bytes = patch;
    long at = done - WORD;
    int highest = 0;
    int amount = 0;
    for (int next = nextStep, limit = next + count * STEP; next != limit; next += STEP) {
      int step = (char) STEPS.get(bytes, next);
      at += (long) (step & 0xff) * WORD + WORD;
      highest = Math.max(highest, step);
      amount = sign * (int) WORDS.get(bytes, amounts + (step >>> Byte.SIZE) * WORD);
      add(row, (int) at, amount);
    }
    if (at > length - WORD || (highest >>> Byte.SIZE) >= (end - amounts) / WORD) {
      throw misfit(length);
    }
    done = (int) at + WORD;
    nextStep += count * STEP;
    return amount;
  }

  private void repeat(Object row, int amount, int words) {
    for (int at = done, limit = at + words * WORD; at != limit; at += WORD) {
      add(row, at, amount);
    }
    done += words * WORD;
  }

  private static MalformedException misfit(int length) {
    return new MalformedException("a patch runs past its amounts, or its row of " + length);
  }

  private static void add(Object row, int at, int amount) {
    if (row instanceof byte[] bytes) {
      WORDS.set(bytes, at, (int) WORDS.get(bytes, at) + amount);
    } else if (row instanceof SplitValue split) {
      split.add(at, amount);
    }
  }
}
