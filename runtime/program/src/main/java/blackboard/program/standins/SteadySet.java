package blackboard.program.standins;

import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a program gets in place of a {@link HashSet}. It is ordered as a {@link SteadyMap} is. */
@SuppressWarnings({"serial", "this-escape"})
public class SteadySet<E> extends HashSet<E> {
  /** Has all the elements, from the first that would not keep the order. */
  private @Nullable LinkedHashSet<E> linked;

  public SteadySet() {}

  public SteadySet(int capacity) {
    super(capacity);
  }

  public SteadySet(int capacity, float loadFactor) {
    super(capacity, loadFactor);
  }

  /** The superclass sizes itself, and then calls {@link #add}. */
  public SteadySet(Collection<? extends E> elements) {
    super(elements);
  }

  /** For {@link HashSet#newHashSet}. */
  @SuppressWarnings("NonApiType") // A stand-in has the type of what it replaces.
  public static <E> HashSet<E> newHashSet(int elements) {
    return new SteadySet<>(SteadyMap.capacityFor(elements));
  }

  /** For {@link Collectors#toSet}. */
  public static Collector<Object, ?, ?> toSet() {
    return Collectors.toCollection(SteadySet::new);
  }

  @Override
  public boolean add(E element) {
    if (linked == null) {
      if (Hashes.keepsOrder(element, super.size(), super::contains)) return super.add(element);
      // A loop over the elements outlasts a call that adds none.
      if (super.contains(element)) return false;
      var all = new LinkedHashSet<E>();
      super.iterator().forEachRemaining(all::add);
      linked = all;
      super.clear();
    }
    return linked.add(element);
  }

  @Override
  public boolean remove(Object element) {
    return linked == null ? super.remove(element) : linked.remove(element);
  }

  @Override
  public void clear() {
    if (linked == null) super.clear();
    else linked.clear();
  }

  @Override
  public boolean contains(Object element) {
    return linked == null ? super.contains(element) : linked.contains(element);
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
  public Iterator<E> iterator() {
    return linked == null ? super.iterator() : linked.iterator();
  }

  @Override
  public Spliterator<E> spliterator() {
    // It must find the elements where they are when it is first used.
    return Spliterators.spliterator(this, Spliterator.DISTINCT);
  }

  @Override
  public Object[] toArray() {
    return linked == null ? super.toArray() : linked.toArray();
  }

  @Override
  public <T> T[] toArray(T[] room) {
    return linked == null ? super.toArray(room) : linked.toArray(room);
  }

  @Override
  @SuppressWarnings("unchecked")
  public Object clone() {
    var copy = (SteadySet<E>) super.clone();
    copy.linked = linked == null ? null : new LinkedHashSet<>(linked);
    return copy;
  }
}
