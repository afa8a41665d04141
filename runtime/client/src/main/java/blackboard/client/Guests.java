package blackboard.client;

import blackboard.wire.space.Key;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The keys of one table that a mirror holds only in passing, oldest first. Its table's lock guards
 * it, but for {@link #bytes}.
 */
final class Guests {
  private final Map<Key, Long> weights = new LinkedHashMap<>();
  private final AtomicLong bytes = new AtomicLong();

  long bytes() {
    return bytes.get();
  }

  /** Adds a key, or weighs it again. */
  void put(Key key, long weightBytes) {
    Long old = weights.put(key, weightBytes);
    bytes.addAndGet(weightBytes - (old == null ? 0 : old));
  }

  boolean contains(Key key) {
    return !weights.isEmpty() && weights.containsKey(key);
  }

  void remove(Key key) {
    Long old = weights.remove(key);
    if (old != null) bytes.addAndGet(-old);
  }

  Key[] keys() {
    return weights.keySet().toArray(Key[]::new);
  }
}
