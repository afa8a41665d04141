package blackboard.core.engine;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** A set of row numbers, as the ranges that it consists of. Both ends belong to a range. */
final class Extent {
  private final TreeMap<Long, Long> lastByFirst = new TreeMap<>();

  void add(long first, long last) {
    Map.Entry<Long, Long> overlap;
    while ((overlap = lastByFirst.floorEntry(last == Long.MAX_VALUE ? last : last + 1)) != null
        && (overlap.getValue() >= first || overlap.getValue() + 1 == first)) {
      first = Math.min(first, overlap.getKey());
      last = Math.max(last, overlap.getValue());
      lastByFirst.remove(overlap.getKey());
    }
    lastByFirst.put(first, last);
  }

  boolean covers(long first, long last) {
    Map.Entry<Long, Long> range = lastByFirst.floorEntry(first);
    return range != null && range.getValue() >= last;
  }

  void forEach(BiConsumer<Long, Long> firstAndLast) {
    lastByFirst.forEach(firstAndLast);
  }
}
