package blackboard.program.standins;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.LocalDate;
import java.time.Month;
import java.util.ArrayList;
import java.util.Collection;
import java.util.ConcurrentModificationException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stand-ins must do what the JDK's do, and with steady keys in the same order. */
class SteadyMapTest {
  private record Place(String name, List<Long> parts) {}

  private static Object key(Random random, boolean withEnums) {
    int n = random.nextInt(12);
    return switch (random.nextInt(withEnums ? 21 : 20) / 4) {
      case 0 -> n * 1000;
      case 1 -> "k" + n;
      case 2 -> new Place("p", List.of((long) n));
      case 3 -> LocalDate.ofEpochDay(n);
      case 4 -> Map.entry(n, 0.5);
      default -> Month.of(n + 1);
    };
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMapDoesWhatTheJdksDoes(boolean withEnums) {
    var random = new Random(1);
    for (int round = 0; round < 100; round++) {
      HashMap<Object, Integer> jdk = HashMap.newHashMap(round);
      HashMap<Object, Integer> steady = SteadyMap.newHashMap(round);
      Set<Object> keys = steady.keySet();
      Collection<Integer> values = steady.values();
      for (int step = 0; step < 100; step++) {
        var call = call(random.nextInt(20), key(random, withEnums), random.nextInt(4));
        assertThat(call.apply(steady)).isEqualTo(call.apply(jdk));
        assertThat(steady.equals(jdk) && jdk.equals(steady) && keys.equals(jdk.keySet())).isTrue();
        assertThat(values).hasSize(jdk.size());
      }
      if (!withEnums) {
        assertThat(steady).hasToString(jdk.toString());
        assertThat(new SteadyMap<>(steady)).hasToString(new HashMap<>(jdk).toString());
        assertThat(new SteadySet<>(keys)).hasToString(new HashSet<>(keys).toString());
      }
    }
  }

  @SuppressWarnings("NonApiType") // A Map has no clone.
  private static Function<HashMap<Object, Integer>, @Nullable Object> call(
      int kind, Object key, int value) {
    return map ->
        switch (kind) {
          case 0 -> map.putIfAbsent(key, value);
          case 1 -> map.computeIfAbsent(key, _ -> value);
          case 2 -> map.compute(key, (_, old) -> old == null ? value : null);
          case 3 -> map.merge(key, value, Integer::sum);
          case 4 -> map.computeIfPresent(key, (_, old) -> old + 1);
          case 5 -> map.remove(key);
          case 6 -> map.remove(key, value);
          case 7 -> map.replace(key, value);
          case 8 -> map.replace(key, value, 0);
          case 9 -> List.of(map.getOrDefault(key, -1), map.containsValue(value), map.isEmpty());
          case 10 -> map.keySet().remove(key);
          case 11 -> map.values().removeIf(it -> it == value + 3);
          case 12 -> map.entrySet().remove(Map.entry(key, value));
          case 13 -> {
            map.putAll(Map.of(key, value));
            map.replaceAll((_, old) -> (old + 1) % 7);
            yield map.get(key);
          }
          case 14 -> ((Map<?, ?>) map.clone()).remove(key);
          default -> map.put(key, value);
        };
  }

  /** The first shares its hash code with (0, 31). */
  private static List<Object> cells(int count) {
    Stream<Object> others = IntStream.range(2, count).mapToObj(i -> List.of(i, 0));
    return Stream.concat(Stream.of(List.of(1, 0), List.of(9, 9)), others).toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 255, 256, 257})
  @SuppressWarnings("ModifyCollectionInEnhancedForLoop") // The JDK allows these.
  void aCallThatAddsNoKeyDisturbsNoLoop(int count) {
    var map = new SteadyMap<Object, Integer>();
    var set = new SteadySet<>(cells(count));
    cells(count).forEach(cell -> map.put(cell, 0));
    for (Object cell : map.keySet()) {
      map.put(cell, 1);
      map.putAll(Map.of(cell, 2));
      map.merge(cell, 1, Integer::sum);
      map.putIfAbsent(cell, 0);
      map.compute(cell, (_, old) -> old + 1);
      map.compute(List.of(0, 31), (_, _) -> null);
      map.computeIfAbsent(Month.MAY, _ -> null);
    }
    for (Object cell : set) assertThat(set.add(cell)).isFalse();
    assertThat(map.values()).hasSize(count).containsOnly(4).isSameAs(map.values());
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 256})
  void anEntryStillWritesThroughAfterANewKey(int count) {
    var map = new SteadyMap<Object, Integer>();
    cells(count).forEach(cell -> map.put(cell, 1));
    var entries = new ArrayList<>(map.entrySet());
    map.put(Month.MAY, 3);
    map.put(entries.getFirst().getKey(), 1);
    entries.forEach(entry -> entry.setValue(entry.getValue() + 1));
    map.replaceAll((key, old) -> key == Month.MAY ? old : old + 1);
    assertThat(map.values()).containsOnly(3);
    assertThat(entries).allMatch(entry -> entry.getValue() == 3).allMatch(map.entrySet()::contains);
  }

  @Test
  void anEntryIsOneObjectForAsLongAsItsKeyStays() {
    var map = new SteadyMap<Object, Integer>(Map.of("a", 1));
    var entry = map.entrySet().iterator().next();
    assertThat(map.entrySet().iterator().next()).isSameAs(entry);
    map.put(Month.MAY, 2);
    map.put("a", 3);
    assertThat(map.entrySet().iterator().next()).isSameAs(entry).isEqualTo(Map.entry("a", 3));
  }

  @Test
  void aSetKeepsItsElementsWhenTheFirstEnumComes() {
    var set = new SteadySet<Object>(List.of(2, 1));
    var before = set.iterator();
    Stream<Object> later = set.stream();
    assertThat(List.of(set.add(Month.MAY), set.add(0), set.add(1), set.remove(2)))
        .containsExactly(true, true, false, true);
    ((Set<?>) set.clone()).clear();
    assertThat(later).containsExactly(1, Month.MAY, 0);
    assertThat(new ArrayList<>(set)).containsExactly(1, Month.MAY, 0);
    assertThatThrownBy(before::next).isInstanceOf(ConcurrentModificationException.class);
  }

  @Test
  void collectorsGiveTheJdksOrderAndRefusals() {
    List<Object> all = List.of("pear", "fig", 7, "apple", 300L);
    assertThat(all.stream().collect(SteadySet.toSet()))
        .hasToString(all.stream().collect(Collectors.toSet()).toString());
    assertThat(all.stream().collect(SteadyMap.groupingBy(it -> it)))
        .hasToString(all.stream().collect(Collectors.groupingBy(it -> it)).toString());
    assertThatThrownBy(() -> all.stream().collect(SteadyMap.toMap(_ -> Month.MAY, it -> it)))
        .hasMessageStartingWith("Duplicate key MAY");
  }
}
