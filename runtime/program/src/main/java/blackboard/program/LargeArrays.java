package blackboard.program;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;

/**
 * Free working arrays that are too large for each thread to keep its own. A new one of many
 * megabytes must be cleared, is often given untouched pages, and brings on a collection.
 */
final class LargeArrays {
  private final long mostInts;

  /** The last that was returned comes first. */
  private final Deque<int[]> free = new ArrayDeque<>();

  private long freeInts;

  LargeArrays(long mostInts) {
    this.mostInts = mostInts;
  }

  /** An array of just this length, which may hold anything. */
  int[] take(int length) {
    synchronized (this) {
      for (Iterator<int[]> each = free.iterator(); each.hasNext(); ) {
        int[] array = each.next();
        if (array.length == length) {
          each.remove();
          freeInts -= length;
          return array;
        }
      }
    }
    return new int[length];
  }

  synchronized void give(int[] array) {
    free.addFirst(array);
    freeInts += array.length;
    while (freeInts > mostInts) {
      freeInts -= free.removeLast().length;
    }
  }
}
