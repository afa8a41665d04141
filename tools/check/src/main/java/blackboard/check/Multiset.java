package blackboard.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Counts of values, in the order of their first arrival. */
final class Multiset<T> {
  private final Map<T, Integer> counts = new LinkedHashMap<>();

  static <T> Multiset<T> of(Iterable<T> values) {
    Multiset<T> set = new Multiset<>();
    values.forEach(set::add);
    return set;
  }

  void add(T value) {
    counts.merge(value, 1, Integer::sum);
  }

  /** Removes one copy, and returns whether there was one. */
  boolean remove(T value) {
    boolean present = counts.containsKey(value);
    counts.computeIfPresent(value, (_, count) -> count == 1 ? null : count - 1);
    return present;
  }

  int count(T value) {
    return counts.getOrDefault(value, 0);
  }

  Set<T> distinct() {
    return counts.keySet();
  }

  List<T> toList() {
    List<T> all = new ArrayList<>();
    counts.forEach((value, count) -> all.addAll(Collections.nCopies(count, value)));
    return all;
  }

  /** What is left of this once each of the others has removed its like. */
  List<T> without(Iterable<T> others) {
    Multiset<T> left = of(toList());
    others.forEach(left::remove);
    return left.toList();
  }
}
