package blackboard.wire.space;

import static blackboard.wire.space.ColumnPatch.COUNTED_STEP;
import static blackboard.wire.space.ColumnPatch.STEP;
import static blackboard.wire.space.ColumnPatch.WORD;

import blackboard.wire.codec.NewForms;
import blackboard.wire.codec.Output;
import java.util.Arrays;

/**
 * Writes a {@link ColumnPatch}. Changes are first only listed, so that one tight loop can encode
 * many. Each thread keeps a writer, whose arrays stay in the processor's cache.
 */
final class ColumnWriter implements Patch.Writer {
  private static final int LONGEST_GAP_BYTES = 0xff * WORD;
  private static final int MOST_WORDS = 0x100;

  /** A stretch can name twice as many amounts, so it can use those of earlier ones. */
  private static final int MOST_STEPS = 128;

  private static final int HASH_BITS = 9;
  private static final int MOST_KEPT_BYTES = 64 << 10;
  private static final ThreadLocal<ColumnWriter> KEPT = ThreadLocal.withInitial(ColumnWriter::new);

  // The stretch that is being listed. Each step is the bytes before it and its amount, in a long.
  private final long[] listed = new long[MOST_STEPS];
  private final byte[] furtherWords = new byte[MOST_STEPS];
  private int listedCount;
  private boolean isCounted;
  private int done;

  /** By an amount's hash, its index in {@link #amounts}. What earlier patches left never fits. */
  private final int[] indexes = new int[1 << HASH_BITS];

  private final Output head = new Output();
  private final Output stretches = new Output();
  private byte[] steps = new byte[MOST_STEPS * COUNTED_STEP];
  private int[] amounts = new int[MOST_STEPS];
  private int stepBytes;
  private int amountCount;
  private boolean isFinished = true;

  /** This thread's, unless that is in use or was left halfway. */
  static ColumnWriter begin() {
    ColumnWriter writer = KEPT.get();
    if (!writer.isFinished) {
      writer = new ColumnWriter();
      KEPT.set(writer);
    }
    writer.isFinished = false;
    writer.done = 0;
    writer.stretches.reset();
    writer.stepBytes = 0;
    writer.amountCount = 0;
    return writer;
  }

  @Override
  public void add(int offset, int amount) {
    int gap = offset - done;
    if (listedCount == MOST_STEPS || gap > LONGEST_GAP_BYTES || (gap & (WORD - 1)) != 0) {
      endStretch();
    }
    listed[listedCount++] = (long) gap << Integer.SIZE | Integer.toUnsignedLong(amount);
    done = offset + WORD;
  }

  @Override
  public void addToEach(int offset, int words, int amount) {
    for (int first = 0; first < words; first += MOST_WORDS) {
      int further = Math.min(words - first, MOST_WORDS) - 1;
      add(offset + first * WORD, amount);
      furtherWords[listedCount - 1] = (byte) further;
      isCounted |= further > 0;
      done += further * WORD;
    }
  }

  private void endStretch() {
    if (listedCount == 0) {
      return;
    }
    makeRoom();
    int firstAmount = Math.max(0, amountCount + listedCount - 2 * MOST_STEPS);
    stretches.unsigned(listed[0] >>> Integer.SIZE);
    stretches.unsigned(firstAmount);
    stretches.unsigned(listedCount - 1);
    stretches.unsigned(isCounted ? 1 : 0);
    listed[0] = Integer.toUnsignedLong((int) listed[0]);
    int stride = isCounted ? COUNTED_STEP : STEP;
    writeSteps(firstAmount, stride);
    for (int i = 0; isCounted && i < listedCount; i++) {
      steps[stepBytes + i * stride + STEP] = furtherWords[i];
      furtherWords[i] = 0;
    }
    stepBytes += listedCount * stride;
    listedCount = 0;
    isCounted = false;
  }

  /** Each step writes its amount after the others, where it stays only if it is new. */
  private void writeSteps(int firstAmount, int stride) {
    int[] known = amounts;
    int knownCount = amountCount;
    for (int i = 0, end = listedCount, at = stepBytes; i != end; i++, at += stride) {
      int gap = (int) (listed[i] >>> Integer.SIZE);
      int amount = (int) listed[i];
      int hash = (amount * 0x9e3779b1) >>> (Integer.SIZE - HASH_BITS);
      int index = indexes[hash];
      int differs = known[index] ^ amount;
      int isNew = (differs | -differs | (index - firstAmount) | (knownCount - 1 - index)) >> 31;
      index += (knownCount - index) & isNew;
      indexes[hash] = index;
      known[knownCount] = amount;
      knownCount -= isNew;
      ColumnPatch.STEPS.set(steps, at, (char) ((index - firstAmount) << Byte.SIZE | gap >>> 2));
    }
    amountCount = knownCount;
  }

  private void makeRoom() {
    if (stepBytes + listedCount * COUNTED_STEP > steps.length) {
      steps = Arrays.copyOf(steps, 2 * steps.length);
    }
    if (amountCount + listedCount > amounts.length) {
      amounts = Arrays.copyOf(amounts, 2 * amounts.length);
    }
  }

  @Override
  public byte[] finish() {
    endStretch();
    isFinished = true;
    if (steps.length > MOST_KEPT_BYTES) {
      KEPT.remove();
    }
    if (stepBytes == 0) {
      return Patch.empty();
    }
    NewForms.written(ColumnPatch.class);
    head.reset();
    head.raw(ColumnPatch.MARK);
    head.unsigned(stretches.size());
    head.unsigned(stepBytes);
    head.unsigned((long) amountCount * WORD);
    byte[] patch = new byte[head.size() + stretches.size() + stepBytes + amountCount * WORD];
    int at = append(head.array(), head.size(), patch, 0);
    at = append(stretches.array(), stretches.size(), patch, at);
    at = append(steps, stepBytes, patch, at);
    for (int i = 0; i < amountCount; i++) {
      ColumnPatch.WORDS.set(patch, at + i * WORD, amounts[i]);
    }
    return patch;
  }

  private static int append(byte[] column, int size, byte[] patch, int at) {
    System.arraycopy(column, 0, patch, at, size);
    return at + size;
  }
}
