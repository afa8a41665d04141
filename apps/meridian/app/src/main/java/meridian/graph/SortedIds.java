package meridian.graph;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Distinct ids in ascending order, outside the heap. An id's rank is the count of lesser ones. */
public record SortedIds(Column values, int count) {
  private static final int MOST_SORTED_IN_HEAP = 1 << 16;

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
    return new Cursor().rankOf(id);
  }

  public Cursor cursor() {
    return new Cursor();
  }

  /** Finds an id the sooner, the nearer it is to the last. It is for one thread. */
  public final class Cursor {
    private int last;

    private Cursor() {}

    /** The rank of an id, or -1 if it is not among them. */
    public int rankOf(long id) {
      if (count == 0) {
        return -1;
      }
      // Two ranks differ by no more than their ids do, and by just that where no id is skipped.
      boolean later = id > at(last);
      long gap = later ? id - at(last) : at(last) - id;
      long reach = gap < 0 ? count : Math.min(gap, count);
      int farthest = Math.clamp(later ? last + reach : last - reach, 0, count - 1);
      last =
          at(farthest) == id
              ? farthest
              : search(id, Math.min(last, farthest), Math.max(last, farthest));
      return at(last) == id ? last : -1;
    }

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
  }
}
