package blackboard.core.store;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The sorted keys of a page, three longs each. Searching them is the largest cost of a small task,
 * and nearly all of that is cache misses. So the first parts, which mostly decide, lie together,
 * and the other two take no room while they are all zero.
 */
abstract sealed class PageKeys permits Page {
  private static final int GROWTH = 4;

  /** Only this generation may change the page. */
  final Generation owner;

  int count;
  private long[] highs;
  private long @Nullable [] rests;

  /** Most copies of a page change no key, so they share these arrays until one does. */
  private Generation keysOwner;

  PageKeys(Generation owner) {
    this.owner = owner;
    keysOwner = owner;
    highs = new long[0];
  }

  /** Takes the keys of another page: all of them, or a copy of those from an index on. */
  PageKeys(Generation owner, PageKeys other, int from) {
    this.owner = owner;
    count = other.count - from;
    boolean shared = from == 0;
    keysOwner = shared ? other.keysOwner : owner;
    highs = shared ? other.highs : Arrays.copyOfRange(other.highs, from, other.count);
    rests =
        shared || other.rests == null
            ? other.rests
            : Arrays.copyOfRange(other.rests, 2 * from, 2 * other.count);
  }

  /** Whether both pages are known to hold the same keys. */
  final boolean sharesKeysWith(PageKeys other) {
    return highs == other.highs;
  }

  /**
   * The index of a key among those from {@code from} on, or the complement of where it would go.
   */
  final int find(int from, long high, long low, long row) {
    // No branch depends on the data here, since half of them would be mispredicted.
    for (int left = count - from; left > 1; ) {
      int half = left >>> 1;
      from += half & isLess(highs[from + half - 1], high);
      left -= half;
    }
    int to = count - 1;
    for (int at = from; from <= to; at = (from + to) >>> 1) {
      int order = compare(at, high, low, row);
      if (order == 0) {
        return at;
      } else if (order < 0) {
        from = at + 1;
      } else {
        to = at - 1;
      }
    }
    return ~from;
  }

  /** All ones if {@code a < b}, and otherwise zero. */
  private static int isLess(long a, long b) {
    long difference = a - b;
    return (int) ((difference ^ ((a ^ b) & (difference ^ a))) >> (Long.SIZE - 1));
  }

  final int compare(int index, long high, long low, long row) {
    if (highs[index] != high) {
      return highs[index] < high ? -1 : 1;
    }
    int order = Long.compare(low(index), low);
    return order != 0 ? order : Long.compare(row(index), row);
  }

  final long high(int index) {
    return highs[index];
  }

  final long low(int index) {
    return rests == null ? 0 : rests[2 * index];
  }

  final long row(int index) {
    return rests == null ? 0 : rests[2 * index + 1];
  }

  final void insertKey(int index, long high, long low, long row) {
    own(count + 1);
    System.arraycopy(highs, index, highs, index + 1, count - index);
    highs[index] = high;
    if (rests == null && (low | row) != 0) {
      rests = new long[2 * highs.length];
    }
    if (rests != null) {
      System.arraycopy(rests, 2 * index, rests, 2 * index + 2, 2 * (count - index));
      rests[2 * index] = low;
      rests[2 * index + 1] = row;
    }
    count++;
  }

  /** Adds all keys of the next page, the first of them as it is at an index of {@code bounds}. */
  final void appendKeys(PageKeys next, PageKeys bounds, int index) {
    own(count + next.count);
    insertKey(count, bounds.high(index), bounds.low(index), bounds.row(index));
    for (int i = 1; i < next.count; i++) {
      insertKey(count, next.high(i), next.low(i), next.row(i));
    }
  }

  /** Whether its arrays are more than twice as long as so many entries need. */
  final boolean hasSlack(int entries) {
    return highs.length > 2 * entries + GROWTH;
  }

  /** Keeps its first keys, and returns whether it gave up the room of the others. */
  final boolean keepKeys(int kept) {
    count = kept;
    if (highs.length <= kept + GROWTH) {
      return false;
    }
    // It may never get another row, and only rows are charged.
    resize(kept);
    return true;
  }

  final void removeKey(int index) {
    own(count);
    count--;
    System.arraycopy(highs, index + 1, highs, index, count - index);
    if (rests != null) {
      System.arraycopy(rests, 2 * index + 2, rests, 2 * index, 2 * (count - index));
    }
  }

  /** The length for an array of a page that must hold so many entries. */
  static int room(int entries) {
    return Math.min(Page.MAX_ENTRIES + 1, entries + GROWTH);
  }

  private void own(int entries) {
    if (keysOwner != owner || entries > highs.length) {
      resize(room(entries));
    }
  }

  final void visitKeys(Parts parts) {
    parts.visit(highs, keysOwner.number, keyBytes());
  }

  private long keyBytes() {
    return Parts.arrayBytes(highs.length, Long.BYTES)
        + (rests == null ? 0 : Parts.arrayBytes(rests.length, Long.BYTES));
  }

  private void resize(int length) {
    if (keysOwner != owner) {
      visitKeys(owner);
      keysOwner = owner;
    }
    highs = Arrays.copyOf(highs, length);
    rests = rests == null ? null : Arrays.copyOf(rests, 2 * length);
  }
}
