package blackboard.program.standins;

import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collector;
import java.util.stream.Collectors;

/**
 * What a program gets in place of the JDK's unmodifiable sets and maps, which shuffle themselves
 * differently in each process. These keep the order that they were given, and refuse what the JDK's
 * do. Public only because the code that {@link StandIns} rewrites calls it.
 */
public final class FixedOrder {
  private FixedOrder() {}

  /** For {@link Set#of}. */
  public static Set<Object> setOf(Object[] elements) {
    Set<Object> set = setCopyOf(Arrays.asList(elements));
    if (set.size() < elements.length) {
      throw new IllegalArgumentException("duplicate element in " + Arrays.toString(elements));
    }
    return set;
  }

  /** For {@link Set#copyOf}. */
  public static Set<Object> setCopyOf(Collection<?> elements) {
    elements.forEach(Objects::requireNonNull);
    return Collections.unmodifiableSet(new LinkedHashSet<>(elements));
  }

  /** For {@link Map#of}, with keys and values in turn. */
  public static Map<Object, Object> mapOf(Object[] pairs) {
    var entries = new Map.Entry<?, ?>[pairs.length / 2];
    Arrays.setAll(entries, i -> Map.entry(pairs[2 * i], pairs[2 * i + 1]));
    return mapOfEntries(entries);
  }

  /** For {@link Map#ofEntries}. */
  public static Map<Object, Object> mapOfEntries(Map.Entry<?, ?>[] entries) {
    var map = new LinkedHashMap<Object, Object>();
    for (Map.Entry<?, ?> entry : entries) {
      Object key = Objects.requireNonNull(entry.getKey());
      if (map.put(key, Objects.requireNonNull(entry.getValue())) != null) {
        throw new IllegalArgumentException("duplicate key: " + key);
      }
    }
    return Collections.unmodifiableMap(map);
  }

  /** For {@link Map#copyOf}. */
  public static Map<Object, Object> mapCopyOf(Map<?, ?> map) {
    return mapOfEntries(map.entrySet().toArray(Map.Entry<?, ?>[]::new));
  }

  /** For {@link Collectors#toUnmodifiableSet}. */
  public static Collector<Object, ?, Set<Object>> toUnmodifiableSet() {
    return Collectors.collectingAndThen(Collectors.toList(), FixedOrder::setCopyOf);
  }

  /** For {@link Collectors#toUnmodifiableMap(Function, Function)}. */
  public static Collector<Object, ?, Map<Object, Object>> toUnmodifiableMap(
      Function<Object, Object> key, Function<Object, Object> value) {
    return toUnmodifiableMap(
        key,
        value,
        (first, second) -> {
          throw new IllegalStateException("duplicate key for " + first + " and " + second);
        });
  }

  /** For {@link Collectors#toUnmodifiableMap(Function, Function, BinaryOperator)}. */
  public static Collector<Object, ?, Map<Object, Object>> toUnmodifiableMap(
      Function<Object, Object> key, Function<Object, Object> value, BinaryOperator<Object> merge) {
    return Collectors.collectingAndThen(
        Collectors.toMap(key, value, merge, LinkedHashMap::new), FixedOrder::mapCopyOf);
  }
}
