package blackboard.core.store;

import java.util.Arrays;

/**
 * The parts that a store has let go of since it was last asked, each as its birth and its bytes.
 * They count only once they are handed to {@link HeldStates}, so a fork that is thrown away, as a
 * deposed leader's is, has nothing to take back.
 */
public final class Dropped {
  private static final long[] NONE = {};

  private long[] pairs = NONE;
  private int length;
  private long totalBytes;

  Dropped() {}

  public long bytes() {
    return totalBytes;
  }

  /** Negative bytes take back an earlier drop in this list. */
  void add(long birth, long bytes) {
    totalBytes += bytes;
    if (length > 0 && pairs[length - 2] == birth) {
      pairs[length - 1] += bytes;
      return;
    }
    if (length == pairs.length) {
      pairs = Arrays.copyOf(pairs, Math.max(16, 2 * length));
    }
    pairs[length++] = birth;
    pairs[length++] = bytes;
  }

  int count() {
    return length / 2;
  }

  long birth(int index) {
    return pairs[2 * index];
  }

  long bytes(int index) {
    return pairs[2 * index + 1];
  }

  /** Moves its content to a new list. */
  Dropped take() {
    var taken = new Dropped();
    taken.pairs = pairs;
    taken.length = length;
    taken.totalBytes = totalBytes;
    pairs = NONE;
    length = 0;
    totalBytes = 0;
    return taken;
  }
}
