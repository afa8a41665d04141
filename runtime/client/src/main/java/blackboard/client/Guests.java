package blackboard.client;

import blackboard.wire.space.Key;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The keys of one table that a mirror holds only in passing, oldest first. Its table's lock guards
 * it, but for {@link #bytes}.
 */
final class Guests {
  private final Map<Key, Long> weights = new LinkedHashMap<>();
  private volatile long bytes;

  long bytes() {
    return bytes;
  }

  /** Adds a key, or weighs it again. */
  void put(Key key, long weightBytes) {
    Long old = weights.put(key, weightBytes);
    bytes = bytes + weightBytes - (old == null ? 0 : old);
  }

  boolean contains(Key key) {
    return bytes > 0 && weights.containsKey(key);
  }

  void remove(Key key) {
    Long old = bytes == 0 ? null : weights.remove(key);
    if (old != null) bytes = bytes - old;
  }

  Key[] keys() {
    return weights.keySet().toArray(Key[]::new);
  }
}
