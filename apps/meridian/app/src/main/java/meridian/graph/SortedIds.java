package meridian.graph;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Distinct ids in ascending order, outside the heap. An id's rank is the count of lesser ones. */
public record SortedIds(Column values, int count) {
  private static final int MOST_SORTED_IN_HEAP = 1 << 16;

  /** A cursor looks so many ranks around its last before it searches them all. */
  private static final int NEAR = 256;

  /** Sorts the first longs of a column without their repeats, and discards that column. */
  public static SortedIds of(Column ids, long length, Columns columns) {
    sort(ids, 0, length);
    int count = 0;
    for (long i = 0; i < length; i++) {
      if (count == 0 || ids.longAt(i) != ids.longAt(count - 1L)) {
        ids.setLong(count, ids.longAt(i));
        count = Graph.checkedSize(count + 1L);
      }
    }
    Column distinct = columns.longs(count);
    for (int rank = 0; rank < count; rank++) {
      distinct.setLong(rank, ids.longAt(rank));
    }
    ids.discard();
    return new SortedIds(distinct, count);
  }

  /** Quicksort reads from both ends in order, so it suits a file that is larger than memory. */
  private static void sort(Column ids, long from, long to) {
    if (to - from <= MOST_SORTED_IN_HEAP) {
      long[] few = ids.longs(from, (int) (to - from));
      Arrays.sort(few);
      ids.setLongs(from, few);
      return;
    }
    long pivot = ids.longAt(ThreadLocalRandom.current().nextLong(from, to));
    long up = from;
    long down = to - 1;
    while (up <= down) {
      if (ids.longAt(up) < pivot) {
        up++;
      } else if (ids.longAt(down) > pivot) {
        down--;
      } else {
        long held = ids.longAt(up);
        ids.setLong(up++, ids.longAt(down));
        ids.setLong(down--, held);
      }
    }
    Stream.of(new long[] {from, down + 1}, new long[] {up, to})
        .parallel()
        .forEach(side -> sort(ids, side[0], side[1]));
  }

  public long at(int rank) {
    return values.longAt(rank);
  }

  /** The rank of an id, or -1 if it is not among them. */
  public int rankOf(long id) {
    int rank = nearest(id);
    return count > 0 && at(rank) == id ? rank : -1;
  }

  /** Always starting from the whole range keeps a search's first steps in the caches. */
  private int nearest(long id) {
    long offset = count == 0 ? -1 : id - at(0);
    boolean gapless = offset >= 0 && offset < count && at((int) offset) == id;
    return gapless ? (int) offset : search(id, 0, count - 1);
  }

  /** The first rank of a range whose id is not less, or else its last. */
  private int search(long id, int low, int high) {
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (at(middle) < id) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  public Cursor cursor() {
    return new Cursor();
  }

  /** Finds an id sooner if it is near the last. It is for one thread. */
  public final class Cursor {
    private int last;

    private Cursor() {}

    /** The rank of an id, or -1 if it is not among them. */
    public int rankOf(long id) {
      if (count == 0) {
        return -1;
      }
      int low = Math.max(0, last - NEAR);
      int high = Math.min(count - 1, last + NEAR);
      if (at(last) != id) {
        last = at(low) <= id && id <= at(high) ? search(id, low, high) : nearest(id);
      }
      return at(last) == id ? last : -1;
    }
  }
}
