package blackboard.core.channel;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A leader's ends of its channels. If each of a node's thousand leaders had a place for each of
 * thousands of partitions, the empty places would fill a small heap. So only the first have one.
 */
final class ByPartition<T> {
  private static final int MOST_PLACES = 256;

  private final List<@Nullable T> first;
  private final Map<Integer, T> rest = new HashMap<>();

  ByPartition(int partitions) {
    int places = Math.min(partitions, MOST_PLACES);
    first = new ArrayList<@Nullable T>(places);
    for (int i = 0; i < places; i++) {
      first.add(null);
    }
  }

  @Nullable T get(int partition) {
    return partition < MOST_PLACES ? first.get(partition) : rest.get(partition);
  }

  void put(int partition, T end) {
    if (partition < MOST_PLACES) {
      first.set(partition, end);
    } else {
      rest.put(partition, end);
    }
  }
}
