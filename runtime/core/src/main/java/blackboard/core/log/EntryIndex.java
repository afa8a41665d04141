package blackboard.core.log;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Where each of one group's entries is in the log, with its term, kind, size and cached body. */
final class EntryIndex {
  /** The position of an entry that recovery knows of and has not found. */
  static final long MISSING = 0;

  private static final int MIN_CAPACITY = 8;

  private long[] terms = new long[MIN_CAPACITY];
  private long[] positions = new long[MIN_CAPACITY];
  private int[] sizes = new int[MIN_CAPACITY];
  private byte[] kinds = new byte[MIN_CAPACITY];
  private byte[] @Nullable [] bodies = new byte[MIN_CAPACITY][];
  private int firstSlot;
  private int count;
  private long first = 1;
  private long termBeforeFirst;

  /**
   * Positions rise with the index from here on. Before it they may not: a crash can cut short a
   * copy of the entries, and leave the first ones later in the log than the rest.
   */
  private long risingFrom;

  long first() {
    return first;
  }

  long last() {
    return first + count - 1;
  }

  long term(long index) {
    return index == first - 1 ? termBeforeFirst : terms[slot(index)];
  }

  int kind(long index) {
    return Byte.toUnsignedInt(kinds[slot(index)]);
  }

  int size(long index) {
    return sizes[slot(index)];
  }

  long position(long index) {
    return positions[slot(index)];
  }

  byte @Nullable [] body(long index) {
    return bodies[slot(index)];
  }

  void cache(long index, byte @Nullable [] body) {
    bodies[slot(index)] = body;
  }

  /** Adds an entry at the end, or notes a new position for one that is already here. */
  void put(EntryHead head, int size, long position) {
    if (head.index() == last() + 1) {
      endAt(head.index());
    }
    int slot = slot(head.index());
    terms[slot] = head.term();
    kinds[slot] = (byte) head.kind();
    sizes[slot] = size;
    positions[slot] = position;
    if (head.index() < last()) {
      risingFrom = Math.max(risingFrom, head.index() + 1);
    }
  }

  /** The first entry from an index on that lies before a position, or one past the last. */
  long firstBefore(long from, long position) {
    for (long index = from; index <= Math.min(last(), Math.max(from, risingFrom)); index++) {
      if (position(index) < position) {
        return index;
      }
    }
    return last() + 1;
  }

  /** Cuts the entries after an index, or adds missing ones up to it. */
  void endAt(long index) {
    int newCount = Math.toIntExact(index - first + 1);
    if (newCount < count) {
      Arrays.fill(bodies, firstSlot + newCount, firstSlot + count, null);
      Arrays.fill(positions, firstSlot + newCount, firstSlot + count, MISSING);
    } else if (firstSlot + newCount > terms.length) {
      resize(newCount + newCount / 2);
    }
    count = newCount;
  }

  /** Forgets the entries up to an index, which must be here or just before the first. */
  void dropThrough(long index) {
    termBeforeFirst = term(index);
    int dropped = (int) (index + 1 - first);
    Arrays.fill(bodies, firstSlot, firstSlot + dropped, null);
    firstSlot += dropped;
    count -= dropped;
    first = index + 1;
    if (count < terms.length / 4 && terms.length > MIN_CAPACITY) {
      resize(count * 2);
    }
  }

  /** Makes the log start after this entry, keeping later ones only if it reaches that far. */
  void startAfter(long index, long term) {
    if (index >= first - 1 && index <= last()) {
      dropThrough(index);
    } else {
      dropThrough(last());
      first = index + 1;
    }
    termBeforeFirst = term;
  }

  private void resize(int wanted) {
    int end = firstSlot + Math.max(wanted, MIN_CAPACITY);
    terms = Arrays.copyOfRange(terms, firstSlot, end);
    positions = Arrays.copyOfRange(positions, firstSlot, end);
    sizes = Arrays.copyOfRange(sizes, firstSlot, end);
    kinds = Arrays.copyOfRange(kinds, firstSlot, end);
    bodies = Arrays.copyOfRange(bodies, firstSlot, end);
    firstSlot = 0;
  }

  private int slot(long index) {
    if (index < first || index > last()) {
      throw new IllegalArgumentException(
          "entry " + index + " is outside the log, which holds " + first + " to " + last());
    }
    return firstSlot + (int) (index - first);
  }
}
