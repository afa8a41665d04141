package blackboard.client.mirror;

import blackboard.wire.space.Key;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The keys of one table that a mirror holds only in passing, oldest first. Its table's lock guards
 * it, but for {@link #bytes}.
 */
public final class Guests {
  private final Map<Key, Long> weights = new LinkedHashMap<>();
  private final AtomicLong bytes = new AtomicLong();

  public long bytes() {
    return bytes.get();
  }

  /** Adds a key, or weighs it again. */
  public void put(Key key, long weightBytes) {
    Long old = weights.put(key, weightBytes);
    bytes.addAndGet(weightBytes - (old == null ? 0 : old));
  }

  public boolean contains(Key key) {
    return !weights.isEmpty() && weights.containsKey(key);
  }

  public void remove(Key key) {
    Long old = weights.remove(key);
    if (old != null) bytes.addAndGet(-old);
  }

  public Key[] keys() {
    return weights.keySet().toArray(Key[]::new);
  }
}
