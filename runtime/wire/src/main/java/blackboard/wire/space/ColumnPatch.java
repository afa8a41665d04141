package blackboard.wire.space;

import blackboard.wire.codec.NewForms;
import blackboard.wire.codec.Since;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.Output;
import blackboard.wire.codec.SplitValue;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The form of a {@link Patch} that is written and applied with no branch on its content. Each kind
 * of field has a column of its own (journal/patches-in-columns.md).
 *
 * <pre>
 * | mark | the four columns' sizes | stretches | long gaps | steps | amounts |
 * stretch: | bytes to pass over | steps to take | further words that get the last amount |
 * step:    | gap: 3 bits | age: 5 bits |
 * </pre>
 *
 * <p>A step passes over its gap of words and adds to the next. {@code LONG_GAP} is lengthened by
 * the next byte of the long gaps. Age 0 takes the next amount, 1 the one taken last, and so on.
 */
@Since(7)
final class ColumnPatch {
  /** To the first form this is an end mark with an amount, which none of its writers makes. */
  private static final byte[] MARK = {(byte) 0xe1, 0};

  private static final int WORD = Integer.BYTES;
  private static final int AGE_BITS = 5;
  private static final int OLDEST = (1 << AGE_BITS) - 1;
  private static final int LONG_GAP = 7;
  private static final int LONGEST_GAP = LONG_GAP + 0xff;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] patch;
  private final Input stretches;
  private final int stepsStart;
  private final int amountsStart;
  private final int end;

  private int nextGap;
  private int nextStep;
  private int nextAmount;
  private int amount;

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
    while (stretches.hasRemaining()) {
      done += stretches.below(length - done);
      takeSteps(row, length, sign, stretches.below(amountsStart - nextStep + 1));
      for (int repeats = stretches.below((length - done) / WORD + 1); repeats > 0; repeats--) {
        add(row, done, sign * amount);
        done += WORD;
      }
    }
    if (nextGap != stepsStart || nextStep != amountsStart || nextAmount != end) {
      throw new MalformedException("a patch's columns do not match");
    }
    return end;
  }

  private void takeSteps(Object row, int length, int sign, int count) {
    byte[] bytes = patch;
    int lastWord = length - WORD;
    int at = done - WORD;
    int gaps = nextGap;
    int amounts = nextAmount;
    int added = amount;
    for (int next = nextStep, limit = next + count; next < limit; next++) {
      int gap = Byte.toUnsignedInt(bytes[next]) >>> AGE_BITS;
      int age = bytes[next] & OLDEST;
      int isLong = (gap + 1) >>> 3;
      // The steps follow the long gaps, so there is always a byte to read.
      at += (1 + gap + (Byte.toUnsignedInt(bytes[gaps]) & -isLong)) * WORD;
      gaps += isLong;
      int isNew = (age - 1) >>> 31;
      int source = amounts - age * WORD;
      amounts += isNew * WORD;
      if ((at | (lastWord - at) | (source - amountsStart) | (end - amounts)) < 0) {
        throw new MalformedException("a patch runs past its amounts, or its row of " + length);
      }
      added = (int) WORDS.get(bytes, source);
      add(row, at, sign * added);
    }
    done = at + WORD;
    nextStep += count;
    nextGap = gaps;
    nextAmount = amounts;
    amount = added;
  }

  private static void add(Object row, int at, int amount) {
    if (row instanceof byte[] bytes) {
      WORDS.set(bytes, at, (int) WORDS.get(bytes, at) + amount);
    } else if (row instanceof SplitValue split) {
      split.add(at, amount);
    }
  }

  /** Each thread keeps one, so that its columns stay in the processor's cache. */
  static final class Writer implements Patch.Writer {
    /** Fewer would save less than another stretch costs. */
    private static final int LEAST_REPEATS = 6;

    private static final int HASH_BITS = 8;
    private static final int FIRST_STEPS = 1 << 10;
    private static final int MOST_KEPT_STEPS = 1 << 14;
    private static final ThreadLocal<Writer> KEPT = ThreadLocal.withInitial(Writer::new);

    /** By an amount's hash, its index in {@link #amounts}. What earlier patches left never fits. */
    private final int[] indexes = new int[1 << HASH_BITS];

    private final Output stretches = new Output();
    private final Output head = new Output();
    private byte[] gaps = new byte[FIRST_STEPS];
    private byte[] steps = new byte[FIRST_STEPS];
    private int[] amounts = new int[FIRST_STEPS];
    private int gapCount;
    private int stepCount;
    private int amountCount;

    // The stretch that is being written.
    private int passedBytes;
    private int firstStep;
    private int done;
    private int lastAmount;
    private int repeats;

    /** This thread's, which must have finished any earlier patch that it still wants. */
    static Writer begin() {
      Writer writer = KEPT.get();
      writer.stretches.reset();
      writer.gapCount = 0;
      writer.stepCount = 0;
      writer.amountCount = 0;
      writer.firstStep = 0;
      writer.done = 0;
      writer.repeats = 0;
      return writer;
    }

    @Override
    public void add(int offset, int amount) {
      int gap = offset - done;
      int differs = gap | (amount ^ lastAmount);
      int repeated = (repeats + 1) & ~((differs | -differs) >> 31);
      done = offset + WORD;
      // A gap within a word turns into a very long one.
      int words = Integer.rotateRight(gap, 2);
      if (stepCount == 0 || (words | (LONGEST_GAP - words)) < 0) {
        beginStretch(gap, amount);
      } else if (Math.max(repeats, repeated) < LEAST_REPEATS) {
        repeats = repeated;
        step(words, amount);
      } else if (repeated == 0) {
        beginStretch(gap, amount);
      } else {
        // The steps that began the repeats had no gap and no new amount.
        stepCount -= repeated == LEAST_REPEATS ? repeats : 0;
        repeats = repeated;
      }
    }

    @Override
    public void addToEach(int offset, int words, int amount) {
      int singly = Math.min(words, LEAST_REPEATS + 1);
      for (int i = 0; i < singly; i++) {
        add(offset + i * WORD, amount);
      }
      repeats += words - singly;
      done = offset + words * WORD;
    }

    private void beginStretch(int gapBytes, int amount) {
      endStretch();
      passedBytes = gapBytes;
      repeats = 0;
      step(0, amount);
    }

    private void endStretch() {
      if (stepCount > firstStep) {
        stretches.unsigned(passedBytes);
        stretches.unsigned(stepCount - firstStep);
        stretches.unsigned(repeats < LEAST_REPEATS ? 0 : repeats);
        firstStep = stepCount;
      }
    }

    /** Writes to every column, and moves on only in those that the step needs. */
    private void step(int gap, int amount) {
      if (stepCount == steps.length) {
        grow();
      }
      int hash = (amount * 0x9e3779b1) >>> (Integer.SIZE - HASH_BITS);
      int index = indexes[hash];
      int age = amountCount - index;
      int differs = amounts[index] ^ amount;
      int isNew = (differs | -differs | (age - 1) | (OLDEST - age)) >> 31;
      indexes[hash] = index + (age & isNew);
      amounts[amountCount] = amount;
      amountCount -= isNew;
      gaps[gapCount] = (byte) (gap - LONG_GAP);
      gapCount += (LONG_GAP - 1 - gap) >>> 31;
      steps[stepCount++] = (byte) (Math.min(gap, LONG_GAP) << AGE_BITS | (age & ~isNew));
      lastAmount = amount;
    }

    private void grow() {
      gaps = Arrays.copyOf(gaps, 2 * stepCount);
      steps = Arrays.copyOf(steps, 2 * stepCount);
      amounts = Arrays.copyOf(amounts, 2 * stepCount);
      if (steps.length > MOST_KEPT_STEPS) {
        KEPT.remove();
      }
    }

    @Override
    public byte[] finish() {
      if (stepCount == 0) {
        return Patch.empty();
      }
      NewForms.written(ColumnPatch.class);
      endStretch();
      head.reset();
      head.raw(MARK);
      head.unsigned(stretches.size());
      head.unsigned(gapCount);
      head.unsigned(stepCount);
      head.unsigned(amountCount);
      byte[] patch =
          new byte[head.size() + stretches.size() + gapCount + stepCount + amountCount * WORD];
      int at = append(head.array(), head.size(), patch, 0);
      at = append(stretches.array(), stretches.size(), patch, at);
      at = append(gaps, gapCount, patch, at);
      at = append(steps, stepCount, patch, at);
      for (int i = 0; i < amountCount; i++) {
        WORDS.set(patch, at + i * WORD, amounts[i]);
      }
      return patch;
    }

    private static int append(byte[] column, int size, byte[] patch, int at) {
      System.arraycopy(column, 0, patch, at, size);
      return at + size;
    }
  }
}
