package blackboard.program.standins;

import java.util.AbstractCollection;
import java.util.AbstractSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a program gets in place of a {@link HashMap}, so that its order is the same in every
 * process. While {@link Hashes} finds that so, it is the JDK's map, whose order stored keys and
 * clients' own copies of the program may follow. From then on, it keeps the order of arrival.
 * Public only because the code that {@link StandIns} rewrites uses it.
 */
@SuppressWarnings("serial")
public class SteadyMap<K, V> extends HashMap<K, V> {
  /** Has all the entries, from the first key that would not keep the order. */
  private @Nullable Map<K, V> linked;

  private boolean hasLentEntries;

  /** It is kept because it equals only itself. */
  private @Nullable Collection<V> valuesView;

  public SteadyMap() {}

  public SteadyMap(int capacity) {
    super(capacity);
  }

  public SteadyMap(int capacity, float loadFactor) {
    super(capacity, loadFactor);
  }

  @SuppressWarnings("this-escape")
  public SteadyMap(Map<? extends K, ? extends V> entries) {
    takeAll(entries);
  }

  /** For {@link HashMap#newHashMap}. */
  @SuppressWarnings("NonApiType") // A stand-in has the type of what it replaces.
  public static <K, V> HashMap<K, V> newHashMap(int entries) {
    return new SteadyMap<>(capacityFor(entries));
  }

  static int capacityFor(int entries) {
    return (int) Math.ceil(entries / 0.75);
  }

  /** For {@link Collectors#toMap(Function, Function)}, whose message for a repeat it keeps. */
  @SuppressWarnings("unchecked")
  public static Collector<Object, ?, ?> toMap(Function<Object, ?> key, Function<Object, ?> value) {
    var jdk = (Collector<Object, Object, ?>) Collectors.toMap(key, value);
    return Collector.of(SteadyMap::new, jdk.accumulator(), jdk.combiner());
  }

  /** For {@link Collectors#toMap(Function, Function, BinaryOperator)}. */
  public static Collector<Object, ?, ?> toMap(
      Function<Object, ?> key, Function<Object, ?> value, BinaryOperator<Object> merge) {
    return Collectors.toMap(key, value, merge, SteadyMap::new);
  }

  /** For {@link Collectors#groupingBy(Function)}. */
  public static Collector<Object, ?, ?> groupingBy(Function<Object, ?> key) {
    return groupingBy(key, Collectors.toList());
  }

  /** For {@link Collectors#groupingBy(Function, Collector)}. */
  public static Collector<Object, ?, ?> groupingBy(
      Function<Object, ?> key, Collector<Object, ?, ?> group) {
    return Collectors.groupingBy(key, SteadyMap::new, group);
  }

  /** Only a new key may move the entries, since a loop over them can outlast any other call. */
  private boolean wouldMoveEntries(Object key) {
    return linked == null
        && !Hashes.keepsOrder(key, super.size(), super::containsKey)
        && !super.containsKey(key);
  }

  /** Comes before a key is stored. */
  private void admit(Object key) {
    if (wouldMoveEntries(key)) link();
  }

  private @Nullable V addUnlessNull(K key, @Nullable V value) {
    if (value != null) put(key, value);
    return value;
  }

  /** Clearing makes iterators fail, as any new key does. */
  private void link() {
    if (hasLentEntries) {
      linked = new KeptEntries<>(super.entrySet());
    } else {
      var all = new LinkedHashMap<K, V>();
      super.forEach(all::put);
      linked = all;
    }
    super.clear();
  }

  /** They must be added in one step, since that sizes the table, and its size decides the order. */
  private boolean keepOrder(Set<?> keys) {
    int size = super.size() + keys.size();
    var earlier = new HashSet<Object>();
    for (Object key : keys) {
      if (super.containsKey(key)) continue;
      if (!Hashes.keepsOrder(key, size, it -> super.containsKey(it) || earlier.contains(it)))
        return false;
      if (!Hashes.isPlain(key)) earlier.add(key);
    }
    return true;
  }

  private void takeAll(Map<? extends K, ? extends V> entries) {
    if (linked == null && !keepOrder(entries.keySet())) link();
    if (linked == null) super.putAll(entries);
    else linked.putAll(entries);
  }

  @Override
  public void putAll(Map<? extends K, ? extends V> entries) {
    takeAll(entries);
  }

  @Override
  public @Nullable V put(K key, V value) {
    admit(key);
    return linked == null ? super.put(key, value) : linked.put(key, value);
  }

  @Override
  public @Nullable V putIfAbsent(K key, V value) {
    admit(key);
    return linked == null ? super.putIfAbsent(key, value) : linked.putIfAbsent(key, value);
  }

  @Override
  public @Nullable V computeIfAbsent(K key, Function<? super K, ? extends V> function) {
    if (wouldMoveEntries(key)) return addUnlessNull(key, function.apply(key));
    return linked == null
        ? super.computeIfAbsent(key, function)
        : linked.computeIfAbsent(key, function);
  }

  @Override
  public @Nullable V compute(K key, BiFunction<? super K, ? super V, ? extends V> function) {
    if (wouldMoveEntries(key)) return addUnlessNull(key, function.apply(key, null));
    return linked == null ? super.compute(key, function) : linked.compute(key, function);
  }

  @Override
  public @Nullable V merge(K key, V value, BiFunction<? super V, ? super V, ? extends V> function) {
    admit(key);
    return linked == null ? super.merge(key, value, function) : linked.merge(key, value, function);
  }

  @Override
  public @Nullable V computeIfPresent(
      K key, BiFunction<? super K, ? super V, ? extends V> function) {
    return linked == null
        ? super.computeIfPresent(key, function)
        : linked.computeIfPresent(key, function);
  }

  @Override
  public @Nullable V get(Object key) {
    return linked == null ? super.get(key) : linked.get(key);
  }

  @Override
  public V getOrDefault(Object key, V otherwise) {
    return linked == null
        ? super.getOrDefault(key, otherwise)
        : linked.getOrDefault(key, otherwise);
  }

  @Override
  public boolean containsKey(Object key) {
    return linked == null ? super.containsKey(key) : linked.containsKey(key);
  }

  @Override
  public boolean containsValue(Object value) {
    return linked == null ? super.containsValue(value) : linked.containsValue(value);
  }

  @Override
  public int size() {
    return linked == null ? super.size() : linked.size();
  }

  @Override
  public boolean isEmpty() {
    return linked == null ? super.isEmpty() : linked.isEmpty();
  }

  @Override
  public @Nullable V remove(Object key) {
    return linked == null ? super.remove(key) : linked.remove(key);
  }

  @Override
  public boolean remove(Object key, Object value) {
    return linked == null ? super.remove(key, value) : linked.remove(key, value);
  }

  @Override
  public @Nullable V replace(K key, V value) {
    return linked == null ? super.replace(key, value) : linked.replace(key, value);
  }

  @Override
  public boolean replace(K key, V from, V to) {
    return linked == null ? super.replace(key, from, to) : linked.replace(key, from, to);
  }

  @Override
  public void replaceAll(BiFunction<? super K, ? super V, ? extends V> function) {
    if (linked == null) super.replaceAll(function);
    else linked.replaceAll(function);
  }

  @Override
  public void forEach(BiConsumer<? super K, ? super V> action) {
    if (linked == null) super.forEach(action);
    else linked.forEach(action);
  }

  @Override
  public void clear() {
    if (linked == null) super.clear();
    else linked.clear();
  }

  @Override
  public Set<K> keySet() {
    return new View<>(() -> linked == null ? super.keySet() : linked.keySet());
  }

  @Override
  public Set<Map.Entry<K, V>> entrySet() {
    hasLentEntries = true;
    return new View<>(() -> linked == null ? super.entrySet() : linked.entrySet());
  }

  @Override
  public Collection<V> values() {
    if (valuesView == null) valuesView = newValuesView();
    return valuesView;
  }

  private Collection<V> newValuesView() {
    Supplier<Collection<V>> now = () -> linked == null ? super.values() : linked.values();
    return new AbstractCollection<>() {
      @Override
      public Iterator<V> iterator() {
        return now.get().iterator();
      }

      @Override
      public int size() {
        return now.get().size();
      }
    };
  }

  @Override
  @SuppressWarnings("unchecked")
  public Object clone() {
    var copy = (SteadyMap<K, V>) super.clone();
    copy.valuesView = null;
    if (linked != null) {
      // The superclass has filled its own table, through the view.
      copy.clearTable();
      copy.linked = new LinkedHashMap<>(linked);
    }
    return copy;
  }

  private void clearTable() {
    super.clear();
  }

  /** Follows the entries when they move. */
  private static final class View<E> extends AbstractSet<E> {
    private final Supplier<Set<E>> now;

    View(Supplier<Set<E>> now) {
      this.now = now;
    }

    @Override
    public Iterator<E> iterator() {
      return now.get().iterator();
    }

    @Override
    public int size() {
      return now.get().size();
    }

    @Override
    public boolean contains(Object element) {
      return now.get().contains(element);
    }

    @Override
    public boolean remove(Object element) {
      return now.get().remove(element);
    }
  }
}
