package blackboard.program.standins;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A map in order of arrival that takes over another's entry objects, so that whoever holds one
 * still reads and writes the map.
 */
final class KeptEntries<K, V> extends AbstractMap<K, V> {
  private final Map<K, Entry<K, V>> entries = new LinkedHashMap<>();

  KeptEntries(Iterable<Entry<K, V>> first) {
    first.forEach(entry -> entries.put(entry.getKey(), entry));
  }

  @Override
  public boolean containsKey(Object key) {
    return entries.containsKey(key);
  }

  @Override
  public @Nullable V get(Object key) {
    return valueOf(entries.get(key));
  }

  @Override
  public @Nullable V put(K key, V value) {
    Entry<K, V> present = entries.putIfAbsent(key, new SimpleEntry<>(key, value));
    return present == null ? null : present.setValue(value);
  }

  @Override
  public @Nullable V remove(Object key) {
    return valueOf(entries.remove(key));
  }

  private @Nullable V valueOf(@Nullable Entry<K, V> entry) {
    return entry == null ? null : entry.getValue();
  }

  @Override
  public Set<K> keySet() {
    return entries.keySet();
  }

  @Override
  public Set<Entry<K, V>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public Iterator<Entry<K, V>> iterator() {
        return entries.values().iterator();
      }

      @Override
      public int size() {
        return entries.size();
      }

      @Override
      public boolean contains(Object other) {
        return other instanceof Entry<?, ?> entry && entry.equals(entries.get(entry.getKey()));
      }

      @Override
      public boolean remove(Object other) {
        return other instanceof Entry<?, ?> entry && entries.remove(entry.getKey(), entry);
      }
    };
  }
}
