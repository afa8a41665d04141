package meridian.check;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;

/**
 * A radix heap: items by time, none of which is earlier than the last one removed. Each is kept by
 * the highest bit in which its time differs from that one's, so all work is on arrays in order.
 */
final class TimeQueue {
  /** Times and items in turn. */
  private final LongArrayList[] buckets = new LongArrayList[Long.SIZE + 1];

  private long last;
  private int size;

  TimeQueue() {
    Arrays.setAll(buckets, _ -> new LongArrayList());
  }

  boolean isEmpty() {
    return size == 0;
  }

  void add(long time, long item) {
    place(time, item);
    size++;
  }

  private void place(long time, long item) {
    buckets[Long.SIZE - Long.numberOfLeadingZeros(time ^ last)].add(time, item);
  }

  /** Takes out an item with the least time. */
  long remove() {
    int lowest = 0;
    while (buckets[lowest].isEmpty()) {
      lowest++;
    }
    if (lowest > 0) {
      spread(buckets[lowest]);
    }
    size--;
    long item = buckets[0].removeLast();
    buckets[0].removeLast();
    return item;
  }

  private void spread(LongArrayList bucket) {
    last = Long.MAX_VALUE;
    for (int i = 0; i < bucket.size(); i += 2) {
      last = Math.min(last, bucket.get(i));
    }
    for (int i = 0; i < bucket.size(); i += 2) {
      place(bucket.get(i), bucket.get(i + 1));
    }
    bucket.elementsCount = 0;
  }

  /** That of the item last removed. */
  long time() {
    return last;
  }
}
