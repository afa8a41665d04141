package blackboard.sim;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/** How often each fault was injected and each rare path was reached. */
final class Coverage {
  private final SortedMap<String, Long> counts = new TreeMap<>();

  void count(String what) {
    add(what, 1);
  }

  void add(String what, long times) {
    if (times > 0) {
      counts.merge(what, times, Long::sum);
    }
  }

  long of(String what) {
    return counts.getOrDefault(what, 0L);
  }

  SortedMap<String, Long> counts() {
    return Collections.unmodifiableSortedMap(counts);
  }
}
