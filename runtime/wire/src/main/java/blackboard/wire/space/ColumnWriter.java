package blackboard.wire.space;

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
  /** Fewer would save less than another stretch costs. */
  private static final int LEAST_REPEATS = 4;

  private static final int HASH_BITS = 8;
  private static final int LONGEST_GAP_BYTES = 0xff * WORD;

  /** A stretch can name twice as many amounts, so it can use those of earlier ones. */
  private static final int MOST_LISTED = 128;

  private static final int MOST_KEPT_STEPS = 1 << 14;
  private static final ThreadLocal<ColumnWriter> KEPT = ThreadLocal.withInitial(ColumnWriter::new);

  /** The changes that have yet to be encoded: the bytes before each, and its amount. */
  private final long[] listed = new long[MOST_LISTED];

  private int listedCount;
  private int done;

  /** By an amount's hash, its index in {@link #amounts}. What earlier patches left never fits. */
  private final int[] indexes = new int[1 << HASH_BITS];

  private final Output head = new Output();
  private final Output stretches = new Output();
  private byte[] steps = new byte[MOST_LISTED * STEP];
  private int[] amounts = new int[MOST_LISTED];
  private int stepCount;
  private int amountCount;

  /** This thread's, which must have finished any earlier patch that it still wants. */
  static ColumnWriter begin() {
    ColumnWriter writer = KEPT.get();
    writer.listedCount = 0;
    writer.done = 0;
    writer.stretches.reset();
    writer.stepCount = 0;
    writer.amountCount = 0;
    return writer;
  }

  @Override
  public void add(int offset, int amount) {
    if (listedCount == MOST_LISTED) {
      encode(0);
    }
    listed[listedCount++] = (long) (offset - done) << Integer.SIZE | Integer.toUnsignedLong(amount);
    done = offset + WORD;
  }

  @Override
  public void addToEach(int offset, int words, int amount) {
    int singly = words > LEAST_REPEATS ? 1 : words;
    for (int i = 0; i < singly; i++) {
      add(offset + i * WORD, amount);
    }
    if (words > singly) {
      encode(words - singly);
      done = offset + words * WORD;
    }
  }

  /** Turns the listed changes into stretches. So many more words follow the last. */
  private void encode(int lastRepeats) {
    if (stepCount + listedCount > amounts.length) {
      grow();
    }
    for (int first = 0; first < listedCount; ) {
      stretches.unsigned(listed[first] >>> Integer.SIZE);
      listed[first] = Integer.toUnsignedLong((int) listed[first]);
      int end = endOfSteps(first);
      int firstAmount = Math.max(0, amountCount + end - first - 2 * MOST_LISTED);
      writeSteps(first, end, firstAmount);
      stretches.unsigned(firstAmount);
      stretches.unsigned(end - first - 1);
      long repeat = Integer.toUnsignedLong((int) listed[end - 1]);
      for (first = end; first < listedCount && listed[first] == repeat; ) {
        first++;
      }
      stretches.unsigned(first - end + (first == listedCount ? lastRepeats : 0));
    }
    listedCount = 0;
  }

  /** Finds the first change that no step can reach, or that begins enough repeats. */
  private int endOfSteps(int first) {
    int repeats = 0;
    int last = (int) listed[first];
    for (int i = first + 1, end = listedCount; i != end; i++) {
      int gap = (int) (listed[i] >>> Integer.SIZE);
      int differs = gap | ((int) listed[i] ^ last);
      last = (int) listed[i];
      repeats = (repeats + 1) & ~((differs | -differs) >> 31);
      if (repeats == LEAST_REPEATS) {
        return i + 1 - repeats;
      }
      if (gap > LONGEST_GAP_BYTES || (gap & (WORD - 1)) != 0) {
        return i;
      }
    }
    return listedCount;
  }

  /** Each step writes its amount after the others, where it stays only if it is new. */
  private void writeSteps(int first, int end, int firstAmount) {
    int[] known = amounts;
    int knownCount = amountCount;
    int toStep = stepCount - first;
    for (int i = first; i != end; i++) {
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
      ColumnPatch.STEPS.set(
          steps, (toStep + i) * STEP, (char) ((index - firstAmount) << Byte.SIZE | gap >>> 2));
    }
    amountCount = knownCount;
    stepCount = toStep + end;
  }

  private void grow() {
    steps = Arrays.copyOf(steps, 2 * amounts.length * STEP);
    amounts = Arrays.copyOf(amounts, 2 * amounts.length);
    if (amounts.length > MOST_KEPT_STEPS) {
      KEPT.remove();
    }
  }

  @Override
  public byte[] finish() {
    encode(0);
    if (stepCount == 0) {
      return Patch.empty();
    }
    NewForms.written(ColumnPatch.class);
    head.reset();
    head.raw(ColumnPatch.MARK);
    head.unsigned(stretches.size());
    head.unsigned(stepCount * STEP);
    head.unsigned(amountCount * WORD);
    byte[] patch = new byte[head.size() + stretches.size() + stepCount * STEP + amountCount * WORD];
    int at = append(head.array(), head.size(), patch, 0);
    at = append(stretches.array(), stretches.size(), patch, at);
    at = append(steps, stepCount * STEP, patch, at);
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
