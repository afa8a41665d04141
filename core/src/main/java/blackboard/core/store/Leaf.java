package blackboard.core.store;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Rows packed one after another. A large row is an array of its own, which copies of the page
 * share, so it is never copied because a neighbour changed.
 */
final class Leaf extends Page {
  private static final int MOST_PACKED_BYTES = 128;
  private static final int GROWTH_ENTRIES = 4;

  /** Row {@code i} ends at {@code ends[i]} in {@link #data}. A large row takes no room there. */
  private int[] ends;

  private byte[] data;
  private byte @Nullable [] @Nullable [] large;

  /** A copy that only overwrites rows with others as long shares its keys and ends. */
  private boolean sharesShape;

  Leaf(Object owner) {
    this(owner, new long[0], new int[0], new byte[0], null, 0);
  }

  private Leaf(
      Object owner,
      long[] keys,
      int[] ends,
      byte[] data,
      byte @Nullable [] @Nullable [] large,
      int count) {
    super(owner, 0, keys, count);
    this.ends = ends;
    this.data = data;
    this.large = large;
  }

  byte[] bytes(int index) {
    byte[] own = large(index);
    return own != null ? own : Arrays.copyOfRange(data, start(index), ends[index]);
  }

  /** Replaces a row of this owned page, and returns by how much it grew. */
  int overwrite(int index, byte[] bytes) {
    int growth = bytes.length - length(index);
    set(index, bytes);
    return growth;
  }

  /** Whether both leaves are known to hold the same keys at the same indexes. */
  boolean hasShapeOf(Leaf other) {
    return ends == other.ends;
  }

  /** For leaves of one shape: the first row from an index on whose bytes may differ, or count. */
  int nextDifference(Leaf other, int from) {
    if (from == count || large != null || other.large != null) {
      return from;
    }
    int start = start(from);
    int end = ends[count - 1];
    int offset = Arrays.mismatch(data, start, end, other.data, start, end);
    if (offset < 0) {
      return count;
    }
    int index = from;
    while (ends[index] <= start + offset) {
      index++;
    }
    return index;
  }

  boolean hasBytesOf(int index, Leaf other, int otherIndex) {
    byte[] own = large(index);
    byte[] others = other.large(otherIndex);
    if (own != null || others != null) {
      return Arrays.equals(own, others);
    }
    return Arrays.equals(
        data,
        start(index),
        ends[index],
        other.data,
        other.start(otherIndex),
        other.ends[otherIndex]);
  }

  @Override
  Page ownedBy(Object store) {
    if (owner == store) {
      return this;
    }
    var copy =
        new Leaf(
            store,
            keys,
            ends,
            Arrays.copyOf(data, start(count)),
            large == null ? null : large.clone(),
            count);
    copy.sharesShape = true;
    return copy;
  }

  @Override
  @Nullable Page put(long high, long low, long row, byte[] bytes, Change change) {
    int index = find(0, high, low, row);
    if (index >= 0) {
      change.rows = 0;
      change.bytes = overwrite(index, bytes);
      return null;
    }
    index = ~index;
    change.rows = 1;
    change.bytes = bytes.length;
    ownShape(count + 1);
    insertKey(index, high, low, row);
    System.arraycopy(ends, index, ends, index + 1, count - index);
    ends[index] = start(index);
    if (large != null) {
      System.arraycopy(large, index, large, index + 1, count - index);
    }
    count++;
    set(index, bytes);
    return count > MOST_ENTRIES ? split(splitIndex(index)) : null;
  }

  @Override
  void remove(long high, long low, long row, Change change) {
    int index = find(0, high, low, row);
    change.rows = -1;
    change.bytes = -length(index);
    ownShape(count);
    resize(index, 0);
    removeKey(index);
    System.arraycopy(ends, index + 1, ends, index, count - index - 1);
    if (large != null) {
      System.arraycopy(large, index + 1, large, index, count - index - 1);
      large[count - 1] = null;
    }
    count--;
  }

  @Override
  boolean scan(long high, long low, long row, Store.Visitor visitor) {
    int found = find(0, high, low, row);
    for (int i = found >= 0 ? found : ~found; i < count; i++) {
      if (!visitor.visit(new Row(high(i), low(i), row(i), bytes(i)))) {
        return false;
      }
    }
    return true;
  }

  private byte @Nullable [] large(int index) {
    return large == null ? null : large[index];
  }

  private int start(int index) {
    return index == 0 ? 0 : ends[index - 1];
  }

  private int length(int index) {
    byte[] own = large(index);
    return own != null ? own.length : ends[index] - start(index);
  }

  private void set(int index, byte[] bytes) {
    if (bytes.length > MOST_PACKED_BYTES) {
      resize(index, 0);
      if (large == null) {
        large = new byte[MOST_ENTRIES + 1][];
      }
      large[index] = bytes;
    } else {
      resize(index, bytes.length);
      System.arraycopy(bytes, 0, data, start(index), bytes.length);
      if (large != null) {
        large[index] = null;
      }
    }
  }

  private void resize(int index, int length) {
    int growth = length - (ends[index] - start(index));
    if (growth == 0) {
      return;
    }
    ownShape(count);
    int used = ends[count - 1];
    if (used + growth > data.length) {
      data = Arrays.copyOf(data, used + growth + GROWTH_ENTRIES * length);
    }
    System.arraycopy(data, ends[index], data, ends[index] + growth, used - ends[index]);
    for (int i = index; i < count; i++) {
      ends[i] += growth;
    }
  }

  private void ownShape(int entries) {
    if (sharesShape || entries > ends.length) {
      int room = Math.min(MOST_ENTRIES + 1, entries + GROWTH_ENTRIES);
      keys = Arrays.copyOf(keys, room * KEY_LONGS);
      ends = Arrays.copyOf(ends, room);
      sharesShape = false;
    }
  }

  private Leaf split(int from) {
    int offset = start(from);
    int[] rightEnds = Arrays.copyOfRange(ends, from, count);
    for (int i = 0; i < rightEnds.length; i++) {
      rightEnds[i] -= offset;
    }
    var right =
        new Leaf(
            owner,
            Arrays.copyOfRange(keys, from * KEY_LONGS, count * KEY_LONGS),
            rightEnds,
            Arrays.copyOfRange(data, offset, ends[count - 1]),
            large == null ? null : Arrays.copyOfRange(large, from, from + large.length),
            count - from);
    if (large != null) {
      Arrays.fill(large, from, count, null);
    }
    count = from;
    return right;
  }
}
