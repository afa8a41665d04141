package meridian.rules;

import blackboard.api.InPlace;

/** A bit for each time in an array that has changed. */
record Marks(long[] bits) {
  Marks(int size) {
    this(new long[Math.ceilDiv(size, Long.SIZE)]);
  }

  void set(int index) {
    bits[index >> 6] |= 1L << index;
  }

  void add(long[] more) {
    for (int i = 0; i < bits.length; i++) {
      bits[i] |= more[i];
    }
  }

  int count() {
    int count = 0;
    for (long word : bits) {
      count += Long.bitCount(word);
    }
    return count;
  }

  /** The marked indexes, ascending. */
  int[] indexes() {
    int[] indexes = new int[count()];
    int at = 0;
    for (int i = 0; i < bits.length; i++) {
      for (long rest = bits[i]; rest != 0; rest &= rest - 1) {
        indexes[at++] = i << 6 | Long.numberOfTrailingZeros(rest);
      }
    }
    return indexes;
  }

  /** Stores the marked times. */
  void copy(int[] times, InPlace.Ints stored) {
    stored.setWhere(bits, times);
  }
}
