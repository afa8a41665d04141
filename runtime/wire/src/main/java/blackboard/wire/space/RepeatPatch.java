package blackboard.wire.space;

import static blackboard.wire.space.ColumnPatch.WORD;
import static blackboard.wire.space.ColumnPatch.WORDS;

import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.Since;
import blackboard.wire.codec.SplitValue;

/**
 * The form of a {@link Patch} for a matrix, where a line mostly changes as the one before did
 * (journal/lines-that-repeat.md). A <em>step</em> passes over some bytes, and adds an amount to
 * some words.
 *
 * <pre>
 * | mark | size | items |
 * item: | words to pass over, WORDS_PASSED | count, less one | amount |
 *       | bytes to pass over, BYTES_PASSED | count, less one | amount |
 *       | steps to repeat, less one, FROM_AFAR | how many steps back, less one |
 *       | steps to repeat, less one, FROM_AS_FAR |
 * </pre>
 *
 * <p>Each field is a varint, and an item's kind is the low two bits of its first.
 */
@Since(7)
final class RepeatPatch {
  /** To the first form this is an end mark with an amount, which none of its writers makes. */
  static final byte[] MARK = {(byte) 0xe2, 0};

  static final int KIND_BITS = 2;
  static final int WORDS_PASSED = 0;
  static final int BYTES_PASSED = 1;
  static final int FROM_AFAR = 2;
  static final int FROM_AS_FAR = 3;

  /** A repeat reaches back so many steps at most. */
  static final int REACH = 1 << 10;

  private final Input items;
  private final int end;

  // The latest steps, each at its number modulo the reach.
  private final int[] gaps = new int[REACH];
  private final int[] counts = new int[REACH];
  private final int[] amounts = new int[REACH];

  private int steps;

  /** The offset in the row after the last word that was changed. */
  private int done;

  /** Takes the next patch of an input. */
  RepeatPatch(Input in) {
    in.skip(MARK.length);
    int size = in.count();
    items = new Input(in.array(), in.skip(size), size);
    end = in.position();
  }

  static boolean startsAt(byte[] bytes, int offset) {
    return offset + 1 < bytes.length && bytes[offset] == MARK[0] && bytes[offset + 1] == MARK[1];
  }

  /** As {@link ColumnPatch#walk}. */
  int walk(Object row, int length, int sign) {
    int back = 1;
    while (items.hasRemaining()) {
      long head = items.unsigned();
      int kind = (int) head & ((1 << KIND_BITS) - 1);
      long number = kind == WORDS_PASSED ? (head >>> KIND_BITS) * WORD : head >>> KIND_BITS;
      if (number < 0 || number >= length) {
        throw misfit(length);
      }
      if (kind == WORDS_PASSED || kind == BYTES_PASSED) {
        int count = items.below(length / WORD) + 1;
        step(row, length, (int) number, count, sign * items.varInt());
        continue;
      }
      back = kind == FROM_AFAR ? items.below(REACH) + 1 : back;
      if (back > steps) {
        throw misfit(length);
      }
      for (int left = (int) number; left >= 0; left--) {
        int earlier = (steps - back) & (REACH - 1);
        step(row, length, gaps[earlier], counts[earlier], amounts[earlier]);
      }
    }
    return end;
  }

  private void step(Object row, int length, int gap, int count, int amount) {
    if (gap + (long) count * WORD > length - done) {
      throw misfit(length);
    }
    int slot = steps++ & (REACH - 1);
    gaps[slot] = gap;
    counts[slot] = count;
    amounts[slot] = amount;
    int first = done + gap;
    int last = first + count * WORD;
    done = last;
    if (row instanceof byte[] bytes) {
      for (int at = first; at != last; at += WORD) {
        WORDS.set(bytes, at, (int) WORDS.get(bytes, at) + amount);
      }
    } else if (row instanceof SplitValue split) {
      for (int at = first; at != last; at += WORD) {
        split.add(at, amount);
      }
    }
  }

  private static MalformedException misfit(int length) {
    return new MalformedException("a patch runs past its steps, or its row of " + length);
  }
}
