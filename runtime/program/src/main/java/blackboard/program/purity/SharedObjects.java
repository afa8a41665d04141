package blackboard.program.purity;

import blackboard.program.budget.ProgramLoader;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The objects that outlive a task, in programs with {@link Doubts}. A task that would change one
 * fails before another can see the change. A call that may change nothing, such as {@code remove},
 * is made on a copy to find out. Public because the rewritten code calls it.
 */
public final class SharedObjects {
  /** An object by its identity, which goes when its program does. */
  private static final class Key extends WeakReference<Object> {
    private final int hash;

    Key(Object object, @Nullable ReferenceQueue<Object> queue) {
      super(object, queue);
      hash = System.identityHashCode(object);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return this == other || (other instanceof Key key && !refersTo(null) && key.refersTo(get()));
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  /** An object that setup has left, and whether the program holds it or only the runtime. */
  private record Found(Object object, boolean isPrograms) {}

  private static final Set<Key> SHARED = ConcurrentHashMap.newKeySet();
  private static final ReferenceQueue<Object> GONE = new ReferenceQueue<>();

  private SharedObjects() {}

  /** Adds what a program can reach from its classes' static fields and from these objects. */
  public static void addAll(List<Class<?>> classes, List<Object> roots)
      throws IllegalAccessException {
    var unread = new ArrayDeque<Found>();
    roots.forEach(root -> unread.add(new Found(root, false)));
    for (Class<?> type : classes) {
      fieldsOf(type, null).forEach(value -> unread.add(new Found(value, true)));
    }
    Set<Object> ofProgram = Collections.newSetFromMap(new IdentityHashMap<>());
    Set<Object> ofRuntime = Collections.newSetFromMap(new IdentityHashMap<>());
    while (!unread.isEmpty()) {
      Found found = unread.remove();
      Object object = found.object;
      ClassLoader loader = object.getClass().getClassLoader();
      boolean isPrograms =
          loader instanceof ProgramLoader
              || (found.isPrograms && (loader == null || isContainer(object)));
      if (object instanceof String
          || object instanceof Number
          || object instanceof ClassLoader
          || !(isPrograms ? ofProgram : ofRuntime).add(object)) {
        continue;
      }
      if (isPrograms && !(object instanceof Record)) add(object);
      for (Object part : partsOf(object)) {
        if (part != null) unread.add(new Found(part, isPrograms));
      }
    }
  }

  private static boolean isContainer(Object object) {
    return object instanceof Collection || object instanceof Map || object instanceof Object[];
  }

  private static List<@Nullable Object> partsOf(Object object) throws IllegalAccessException {
    var parts = new ArrayList<@Nullable Object>();
    // A collection that a program has built from scratch may have no end, but it has fields.
    if (object instanceof Cloneable
        || !(object.getClass().getClassLoader() instanceof ProgramLoader)) {
      switch (object) {
        case Object[] array -> parts.addAll(Arrays.asList(array));
        case Collection<?> collection -> parts.addAll(collection);
        case Map<?, ?> map -> parts.addAll(map.entrySet());
        case Map.Entry<?, ?> entry -> parts.addAll(Arrays.asList(entry.getKey(), entry.getValue()));
        case Optional<?> optional -> optional.ifPresent(parts::add);
        default -> {}
      }
    }
    for (Class<?> type = object.getClass();
        type != null && !type.getModule().isNamed();
        type = type.getSuperclass()) {
      parts.addAll(fieldsOf(type, object));
    }
    return parts;
  }

  /** Without an object, the static ones. */
  private static List<Object> fieldsOf(Class<?> type, @Nullable Object object)
      throws IllegalAccessException {
    var values = new ArrayList<Object>();
    for (Field field : type.getDeclaredFields()) {
      if (Modifier.isStatic(field.getModifiers()) == (object == null) && field.trySetAccessible()) {
        Optional.ofNullable(field.get(object)).ifPresent(values::add);
      }
    }
    return values;
  }

  private static void add(Object object) {
    for (Reference<?> gone = GONE.poll(); gone != null; gone = GONE.poll()) {
      SHARED.remove(gone);
    }
    SHARED.add(new Key(object, GONE));
  }

  private static boolean contains(@Nullable Object object) {
    return object != null && SHARED.contains(new Key(object, null));
  }

  public static void addView(@Nullable Object view, Object of) {
    if (view != null && isView(view) && contains(of)) add(view);
  }

  /** Most maps keep their entries, but these two make new ones for each iterator. */
  private static boolean isView(Object object) {
    Class<?> host = object.getClass().getNestHost();
    return object instanceof Collection
        || object instanceof Map
        || host == EnumMap.class
        || host == IdentityHashMap.class;
  }

  public static void requireOwn(@Nullable Object object) {
    if (contains(object)) throw refusal();
  }

  /** For a reference to a method that only removes, whose calls cannot be tried on a copy. */
  public static void requireOwnOrEmpty(@Nullable Object object) {
    boolean isEmpty =
        object instanceof Map<?, ?> map
            ? map.isEmpty()
            : object instanceof Collection<?> items && items.isEmpty();
    if (!isEmpty) requireOwn(object);
  }

  /** What a call that needs this type is made on. {@link #requireUnchanged} must follow it. */
  public static @Nullable Object copyIfShared(@Nullable Object object, Class<?> type) {
    if (object == null || !contains(object)) return object;
    Object copy = copyOf(object);
    if (!type.isInstance(copy)) throw refusal();
    return copy;
  }

  /**
   * For a call that may give an element to its caller or to a function. A copy has the same
   * elements as its original, so it would not protect them.
   */
  public static void requireOwnOrFixedElements(@Nullable Object object)
      throws IllegalAccessException {
    if (object == null || !contains(object)) return;
    var unread = new ArrayList<@Nullable Object>(elementsOf(object));
    Set<Object> read = Collections.newSetFromMap(new IdentityHashMap<>());
    while (!unread.isEmpty()) {
      Object part = unread.removeLast();
      if (part == null || isPlainValue(part) || !read.add(part)) continue;
      if (part.getClass().getName().startsWith("java.util.ImmutableCollections$")) {
        unread.addAll(elementsOf(part));
      } else if (part instanceof Record || part instanceof Optional) {
        unread.addAll(partsOf(part));
      } else {
        throw refusal();
      }
    }
  }

  @SuppressWarnings("ReferenceEquality")
  public static void requireUnchanged(@Nullable Object object, @Nullable Object tried) {
    if (object == tried) return;
    if (object == null || tried == null || !isContainer(object)) {
      if (!Objects.deepEquals(object, tried)) throw refusal();
      return;
    }
    List<@Nullable Object> before = elementsOf(object);
    List<@Nullable Object> after = elementsOf(tried);
    if (before.size() != after.size()) throw refusal();
    for (int i = 0; i < before.size(); i++) {
      Object was = before.get(i);
      Object is = after.get(i);
      // An equal list is another list: the task may go on to change it, and expect to find it here.
      if (was != is && !(was != null && isPlainValue(was) && was.equals(is))) throw refusal();
    }
  }

  /** Whether it never changes, and an equal one can take its place. */
  private static boolean isPlainValue(Object object) {
    return object instanceof String
        || object instanceof Boolean
        || object instanceof Character
        || object instanceof Enum
        || object instanceof UUID
        || object.getClass().getPackageName().equals("java.time")
        || (object instanceof Number && object.getClass().getClassLoader() == null);
  }

  @SuppressWarnings("JdkObsolete")
  private static Object copyOf(Object object) {
    if (object.getClass().isArray()) {
      int length = Array.getLength(object);
      Object copy = Array.newInstance(object.getClass().componentType(), length);
      System.arraycopy(object, 0, copy, 0, length);
      return copy;
    }
    return switch (object) {
      case ArrayList<?> list -> list.clone();
      case ArrayDeque<?> deque -> deque.clone();
      case BitSet bits -> bits.clone();
      case EnumMap<?, ?> map -> map.clone();
      case EnumSet<?> set -> set.clone();
      case SortedMap<?, ?> map -> new TreeMap<>(map);
      case SortedSet<?> set -> new TreeSet<>(set);
      case Map<?, ?> map -> new LinkedHashMap<>(map);
      case Set<?> set -> new LinkedHashSet<>(set);
      // It is both a list and a queue.
      case Collection<?> items -> new LinkedList<>(items);
      default -> throw refusal();
    };
  }

  /** Those of a map are its keys and its values. */
  private static List<@Nullable Object> elementsOf(Object object) {
    var elements = new ArrayList<@Nullable Object>();
    switch (object) {
      case Object[] array -> elements.addAll(Arrays.asList(array));
      case Collection<?> items -> elements.addAll(items);
      case Map<?, ?> map -> {
        elements.addAll(map.keySet());
        elements.addAll(map.values());
      }
      default -> {}
    }
    return elements;
  }

  /** The same exception as from a constant that cannot be changed at all. */
  private static UnsupportedOperationException refusal() {
    return new UnsupportedOperationException(
        "this changes an object from outside the rule, which outlives the task; copy it first");
  }
}
