package blackboard.program.constants;

import java.lang.constant.ClassDesc;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.DoubleBuffer;
import java.nio.FloatBuffer;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.nio.ShortBuffer;
import java.util.AbstractCollection;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedList;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.RandomAccess;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Stands in for the iterators, sublists, key sets and the like of a constant, which only read. */
final class Views {
  /** The class of a {@code TreeSet}'s subsets, and the interface of an ordered map's values. */
  static final Set<ClassDesc> CAST_TO =
      Set.of(ClassDesc.of("java.util.TreeSet"), ClassDesc.of("java.util.SequencedCollection"));

  private static final List<Class<?>> INTERFACES =
      List.of(
          NavigableMap.class,
          SortedMap.class,
          SequencedMap.class,
          Map.class,
          NavigableSet.class,
          SortedSet.class,
          SequencedSet.class,
          Set.class,
          List.class,
          Deque.class,
          Queue.class,
          SequencedCollection.class,
          Collection.class,
          RandomAccess.class);

  /** Of a proxy with a class's interfaces. Finding it costs more than a short loop over a view. */
  private static final ClassValue<Constructor<?>> PROXIES =
      new ClassValue<>() {
        @Override
        protected Constructor<?> computeValue(Class<?> type) {
          Class<?>[] its =
              INTERFACES.stream().filter(it -> it.isAssignableFrom(type)).toArray(Class<?>[]::new);
          return Proxy.newProxyInstance(Views.class.getClassLoader(), its, (_, _, _) -> null)
              .getClass()
              .getConstructors()[0];
        }
      };

  private enum Effect {
    READS,
    CHANGES,
    GIVES_VIEW,
    GIVES_ENTRIES
  }

  private static final Map<String, Effect> EFFECTS = new ConcurrentHashMap<>();

  private Views() {}

  /** A stand-in of the declared type. */
  @SuppressWarnings("JdkObsolete")
  static Object over(Object view, Class<?> type) {
    return switch (view) {
      case Iterator<?> items when type == Iterator.class -> new Steps<>(items);
      case ListIterator<?> items when type == ListIterator.class -> new ListSteps<>(items);
      // A loop over a map's values is worth the short way.
      case Collection<?> values when type == Collection.class -> new Values<>(values);
      case ByteBuffer buffer -> buffer.asReadOnlyBuffer();
      case CharBuffer buffer -> buffer.asReadOnlyBuffer();
      case ShortBuffer buffer -> buffer.asReadOnlyBuffer();
      case IntBuffer buffer -> buffer.asReadOnlyBuffer();
      case LongBuffer buffer -> buffer.asReadOnlyBuffer();
      case FloatBuffer buffer -> buffer.asReadOnlyBuffer();
      case DoubleBuffer buffer -> buffer.asReadOnlyBuffer();
      // No proxy can be of this class.
      case LinkedList<?> reversed when type == LinkedList.class -> new LinkedList<>(reversed);
      default -> JdkObjects.isContainer(view) && type.isInterface() ? proxyOf(view) : view;
    };
  }

  /** Another stand-in, if this is one whose view has a type that it lacks. */
  static Object as(Object object, Class<?> type) {
    if (object instanceof Values<?> it && type.isInstance(it.values)) {
      return type.isInterface() ? proxyOf(it.values) : JdkObjects.copyOf(it.values);
    }
    return Proxy.isProxyClass(object.getClass())
            && Proxy.getInvocationHandler(object) instanceof Guarded(Object view)
            && type.isInstance(view)
        ? JdkObjects.copyOf(view)
        : object;
  }

  private static Object proxyOf(Object view) {
    try {
      return PROXIES.get(view.getClass()).newInstance(new Guarded(view));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot guard " + view.getClass(), e);
    }
  }

  @SuppressWarnings("unchecked")
  static Object overEntries(Object entries) {
    return new Entries((Set<Map.Entry<Object, Object>>) entries);
  }

  private static Effect effectOf(String method) {
    if (Mutators.changesContainer(method)) return Effect.CHANGES;
    if (Mutators.givesEntries(method)) return Effect.GIVES_ENTRIES;
    return Mutators.givesView(method) ? Effect.GIVES_VIEW : Effect.READS;
  }

  private record Guarded(Object view) implements InvocationHandler {
    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object[] arguments)
        throws Throwable {
      try {
        return switch (EFFECTS.computeIfAbsent(method.getName(), Views::effectOf)) {
          case READS -> method.invoke(view, arguments);
          case GIVES_VIEW -> over(method.invoke(view, arguments), method.getReturnType());
          case GIVES_ENTRIES -> overEntries(method.invoke(view, arguments));
          case CHANGES -> {
            Object copy = JdkObjects.copyOf(view);
            Object result = method.invoke(copy, arguments);
            if (JdkObjects.differs(copy, view)) throw Constants.refusal();
            yield result;
          }
        };
      } catch (InvocationTargetException e) {
        throw e.getCause();
      }
    }
  }

  private static class Steps<E> implements Iterator<E> {
    private final Iterator<E> items;

    Steps(Iterator<E> items) {
      this.items = items;
    }

    @Override
    public boolean hasNext() {
      return items.hasNext();
    }

    @Override
    public E next() {
      return items.next();
    }

    @Override
    public void remove() {
      throw Constants.refusal();
    }
  }

  private static final class ListSteps<E> extends Steps<E> implements ListIterator<E> {
    private final ListIterator<E> items;
    private @Nullable E last;

    ListSteps(ListIterator<E> items) {
      super(items);
      this.items = items;
    }

    @Override
    public E next() {
      E item = items.next();
      last = item;
      return item;
    }

    @Override
    public E previous() {
      E item = items.previous();
      last = item;
      return item;
    }

    @Override
    public boolean hasPrevious() {
      return items.hasPrevious();
    }

    @Override
    public int nextIndex() {
      return items.nextIndex();
    }

    @Override
    public int previousIndex() {
      return items.previousIndex();
    }

    @Override
    public void set(E item) {
      Constants.requireSame(last, item);
    }

    @Override
    public void add(E item) {
      throw Constants.refusal();
    }
  }

  /** Its parent makes every change through the iterator. */
  private static final class Values<E> extends AbstractCollection<E> {
    private final Collection<E> values;

    Values(Collection<E> values) {
      this.values = values;
    }

    @Override
    public Iterator<E> iterator() {
      return new Steps<>(values.iterator());
    }

    @Override
    public int size() {
      return values.size();
    }
  }

  /** Its parent gives out every entry, and makes every change, through the iterator. */
  private static final class Entries extends AbstractSet<Map.Entry<Object, Object>>
      implements SequencedSet<Map.Entry<Object, Object>> {
    private final Set<Map.Entry<Object, Object>> entries;

    Entries(Set<Map.Entry<Object, Object>> entries) {
      this.entries = entries;
    }

    @Override
    public Iterator<Map.Entry<Object, Object>> iterator() {
      return new Steps<>(entries.iterator()) {
        @Override
        public Map.Entry<Object, Object> next() {
          return new Entry(super.next());
        }
      };
    }

    @Override
    public int size() {
      return entries.size();
    }

    @Override
    public boolean contains(Object entry) {
      return entries.contains(entry);
    }

    @Override
    public SequencedSet<Map.Entry<Object, Object>> reversed() {
      return new Entries(((SequencedSet<Map.Entry<Object, Object>>) entries).reversed());
    }
  }

  @SuppressWarnings("serial")
  private static final class Entry extends AbstractMap.SimpleImmutableEntry<Object, Object> {
    Entry(Map.Entry<Object, Object> entry) {
      super(entry);
    }

    @Override
    public Object setValue(Object value) {
      Constants.requireSame(getValue(), value);
      return getValue();
    }
  }
}
