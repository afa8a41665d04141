package blackboard.program;

import blackboard.api.Out;
import blackboard.program.budget.Checks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The arrays that one thread lends to task after task. A reused one is still in the processor's
 * cache, which a new one never is.
 */
public final class ScratchArrays {
  private static final long MOST_KEPT_INTS =
      Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 512) / Integer.BYTES;

  /** From this length, arrays are shared by all threads. */
  private static final int LARGE_INTS = 1 << 19;

  private static final long MOST_LARGE_INTS =
      Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 48) / Integer.BYTES;

  private static final LargeArrays LARGE = new LargeArrays(MOST_LARGE_INTS);

  private static final ThreadLocal<ScratchArrays> CURRENT =
      ThreadLocal.withInitial(ScratchArrays::new);

  /** There are four lengths to each power of two. */
  private final List<List<int[]>> freeByLength = new ArrayList<>();

  /** What a task borrows beyond the limit is left to the collector. */
  private final List<int[]> lent = new ArrayList<>();

  private final List<int[]> lentLarge = new ArrayList<>();
  private long lentLargeInts;
  private long lentInts;
  private long freeInts;

  private ScratchArrays() {
    for (int i = 0; i < 4 * Integer.SIZE; i++) {
      freeByLength.add(new ArrayList<>(0));
    }
  }

  public static ScratchArrays current() {
    return CURRENT.get();
  }

  /** See {@link Out#scratch}. */
  public int[] filled(int leastLength, int value) {
    int[] array = used(Checks.length(leastLength, Integer.BYTES));
    Arrays.fill(array, value);
    return array;
  }

  /** An array that holds what earlier tasks left, so a program must never see it. */
  int[] used(int leastLength) {
    int length = Out.scratchLength(leastLength);
    if (length >= LARGE_INTS) {
      return usedLarge(length);
    }
    List<int[]> free = free(length);
    int[] array;
    if (free.isEmpty()) {
      array = new int[length];
    } else {
      array = free.removeLast();
      freeInts -= length;
    }
    if (lentInts + length <= MOST_KEPT_INTS) {
      lent.add(array);
      lentInts += length;
    }
    return array;
  }

  private int[] usedLarge(int length) {
    int[] array = LARGE.take(length);
    if (lentLargeInts + length <= MOST_LARGE_INTS) {
      lentLarge.add(array);
      lentLargeInts += length;
    }
    return array;
  }

  /** Takes back all that the last task borrowed. */
  public void reclaim() {
    if (!lentLarge.isEmpty()) {
      lentLarge.forEach(LARGE::give);
      lentLarge.clear();
      lentLargeInts = 0;
    }
    if (lent.isEmpty()) {
      return;
    }
    if (freeInts + lentInts > MOST_KEPT_INTS) {
      freeByLength.forEach(List::clear);
      freeInts = 0;
    }
    for (int[] array : lent.reversed()) {
      free(array.length).add(array);
    }
    lent.clear();
    freeInts += lentInts;
    lentInts = 0;
  }

  private List<int[]> free(int length) {
    int power = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(length);
    return freeByLength.get(4 * power + (length >> (power - 2) & 3));
  }
}
