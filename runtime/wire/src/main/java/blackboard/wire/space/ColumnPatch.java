package blackboard.wire.space;

import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.Since;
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
 * stretch: | bytes to pass over | first amount | steps, less one | whether they have counts |
 * step:    | words to pass over | amount, counted from the stretch's first | count, less one |
 * </pre>
 *
 * <p>Each field of a step is a byte. It adds its amount to one word, or to as many as it counts.
 */
@Since(7)
final class ColumnPatch {
  /** To the first form this is an end mark with an amount, which none of its writers makes. */
  static final byte[] MARK = {(byte) 0xe1, 0};

  static final int WORD = Integer.BYTES;
  static final int STEP = Character.BYTES;
  static final int COUNTED_STEP = STEP + 1;

  static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle STEPS =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] patch;
  private final Input stretches;
  private final int amountsStart;
  private final int end;
  private int nextStep;

  /** The step of the last stretch that named the latest amount. */
  private int highestStep;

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
        int steps = stretches.below(amountsStart - nextStep) + 1;
        boolean counted = stretches.below(2) == 1;
        int first = nextStep;
        nextStep += steps * (counted ? COUNTED_STEP : STEP);
        if (nextStep < first || nextStep > amountsStart) {
          throw misfit(length);
        }
        long reached =
            counted ? addToMany(row, sign, amounts, first) : addToOne(row, sign, amounts, first);
        if (reached > length || (highestStep >>> Byte.SIZE) >= (end - amounts) / WORD) {
          throw misfit(length);
        }
        done = (int) reached;
      }
    } catch (IndexOutOfBoundsException _) {
      throw misfit(length);
    }
    return end;
  }

  /** Takes a stretch's steps, and returns where they end. Each checks only its arrays' bounds. */
  private long addToOne(Object row, int sign, int amounts, int first) {
    byte[] bytes = patch;
    long at = (long) done - WORD;
    int highest = 0;
    for (int next = first, limit = nextStep; next != limit; next += STEP) {
      int step = (char) STEPS.get(bytes, next);
      at += (long) (step & 0xff) * WORD + WORD;
      highest = Math.max(highest, step);
      add(row, (int) at, sign * (int) WORDS.get(bytes, amounts + (step >>> Byte.SIZE) * WORD));
    }
    highestStep = highest;
    return at + WORD;
  }

  private long addToMany(Object row, int sign, int amounts, int first) {
    byte[] bytes = patch;
    long at = done;
    int highest = 0;
    for (int next = first, limit = nextStep; next != limit; next += COUNTED_STEP) {
      int step = (char) STEPS.get(bytes, next);
      at += (long) (step & 0xff) * WORD;
      highest = Math.max(highest, step);
      int amount = sign * (int) WORDS.get(bytes, amounts + (step >>> Byte.SIZE) * WORD);
      for (long last = at + (long) (bytes[next + STEP] & 0xff) * WORD; at <= last; at += WORD) {
        add(row, (int) at, amount);
      }
    }
    highestStep = highest;
    return at;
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
