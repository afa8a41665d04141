package blackboard.program.constants;

import java.lang.constant.ClassDesc;
import java.lang.invoke.CallSite;
import java.lang.invoke.ConstantCallSite;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The changeable objects that outlive one program's tasks. Its code asks here, through {@link
 * Guards}, before it changes an object of their types, and fails if that is one of them. No change
 * ever happens, so tasks on other threads need no lock and nothing is undone. A store or a call
 * that changes nothing passes. Public only because the rewritten code links to it.
 */
public final class Constants {
  /** So many of one class are compared one by one, since a new object's identity hash is slow. */
  private static final int FEW = 8;

  private static final int LENGTH_BITS = 8;

  /** The constants of one class. */
  private record Group(Object[] few, Set<Object> many) {
    static Group of(List<Object> objects) {
      if (objects.size() <= FEW) return new Group(objects.toArray(), Set.of());
      Set<Object> many = Collections.newSetFromMap(new IdentityHashMap<>(objects.size()));
      many.addAll(objects);
      return new Group(new Object[0], many);
    }

    @SuppressWarnings("ReferenceEquality")
    boolean contains(Object object) {
      for (Object each : few) {
        if (each == object) return true;
      }
      return few.length == 0 && many.contains(object);
    }
  }

  // These change only while the program loads.
  private final IdentityHashMap<Class<?>, Group> groups = new IdentityHashMap<>();
  private @Nullable IdentityHashMap<Object, List<Object>> hiddenParts = new IdentityHashMap<>();

  // By a hash of their length: two arrays, and whether there are more. A test of these alone is
  // moved out of a loop of stores, which then still runs in vector registers.
  private final @Nullable Object[] firstArrays = new Object[1 << LENGTH_BITS];
  private final @Nullable Object[] secondArrays = new Object[1 << LENGTH_BITS];
  private final boolean[] hasMoreArrays = new boolean[1 << LENGTH_BITS];

  /** Links a guard to the method of that name here, for the program that it is in. */
  public static CallSite link(MethodHandles.Lookup caller, String name, MethodType type)
      throws ReflectiveOperationException {
    Constants constants = ((GuardedLoader) caller.lookupClass().getClassLoader()).constants;
    return new ConstantCallSite(MethodHandles.lookup().bind(constants, name, type));
  }

  /**
   * Ends the program's setup, and returns the types that its code must guard.
   *
   * @param root leads to all that the program has given to the runtime
   */
  public Set<ClassDesc> freeze(List<Class<?>> classes, Object root) throws IllegalAccessException {
    // An initializer that overflowed a task's stack would break its class until the next restart.
    MethodHandles.lookup().ensureInitialized(Views.class);
    MethodHandles.lookup().ensureInitialized(Mutators.class);
    var survey = new Survey(this, classes, root);
    hiddenParts = null;
    survey.changeable.stream()
        .collect(Collectors.groupingBy(Object::getClass))
        .forEach((type, objects) -> groups.put(type, Group.of(objects)));
    survey.changeable.stream().filter(it -> it.getClass().isArray()).forEach(this::addArray);
    return survey.types();
  }

  private void addArray(Object array) {
    int at = hashOfLength(array);
    if (firstArrays[at] == null) firstArrays[at] = array;
    else if (secondArrays[at] == null) secondArrays[at] = array;
    else hasMoreArrays[at] = true;
  }

  /** Notes what the JDK has built a function from, which no survey could find inside it. */
  void notePart(@Nullable Object whole, @Nullable Object part) {
    if (hiddenParts != null && whole != null && part != null) {
      hiddenParts.computeIfAbsent(whole, _ -> new ArrayList<>()).add(part);
    }
  }

  List<Object> partsOf(Object whole) {
    return hiddenParts == null ? List.of() : hiddenParts.getOrDefault(whole, List.of());
  }

  private boolean contains(@Nullable Object object) {
    Group group = object == null ? null : groups.get(object.getClass());
    return object != null && group != null && group.contains(object);
  }

  /** One that the program has built from scratch changes only by guarded code of its own. */
  private boolean containsJdkObject(Object object) {
    return contains(object) && JdkObjects.canChange(object);
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean containsArray(Object array) {
    int at = hashOfLength(array);
    return firstArrays[at] == array
        || secondArrays[at] == array
        || (hasMoreArrays[at] && contains(array));
  }

  private static int hashOfLength(Object array) {
    return (Array.getLength(array) * 0x9E3779B9) >>> (Integer.SIZE - LENGTH_BITS);
  }

  void storeElement(Object array, int index, int value) {
    if (containsArray(array)) {
      requireSame(
          array instanceof boolean[] flags ? (flags[index] ? 1 : 0) : Array.getInt(array, index),
          value);
    }
  }

  void storeElement(Object array, int index, long value) {
    if (containsArray(array)) requireSame(Array.get(array, index), value);
  }

  void storeElement(Object array, int index, float value) {
    if (containsArray(array)) requireSame(Array.get(array, index), value);
  }

  void storeElement(Object array, int index, double value) {
    if (containsArray(array)) requireSame(Array.get(array, index), value);
  }

  void storeElement(Object array, int index, @Nullable Object value) {
    if (containsArray(array)) requireSame(Array.get(array, index), value);
  }

  void storeField(Object object, int old, int value) {
    if (contains(object)) requireSame(old, value);
  }

  void storeField(Object object, long old, long value) {
    if (contains(object)) requireSame(old, value);
  }

  void storeField(Object object, float old, float value) {
    if (contains(object)) requireSame(old, value);
  }

  void storeField(Object object, double old, double value) {
    if (contains(object)) requireSame(old, value);
  }

  void storeField(Object object, @Nullable Object old, @Nullable Object value) {
    if (contains(object)) requireSame(old, value);
  }

  static void requireSame(@Nullable Object old, @Nullable Object value) {
    if (!JdkObjects.isSame(old, value)) throw refusal();
  }

  @Nullable Object requireOwn(@Nullable Object object) {
    if (object != null && containsJdkObject(object)) throw refusal();
    return object;
  }

  /** What a call that needs this type is made on. {@link #requireUnchanged} must follow it. */
  @Nullable Object copyIfConstant(@Nullable Object object, Class<?> type) {
    if (object == null || !containsJdkObject(object)) return object;
    Object copy = JdkObjects.copyOf(object);
    if (!type.isInstance(copy)) throw refusal();
    return copy;
  }

  @SuppressWarnings("ReferenceEquality")
  void requireUnchanged(Object object, Object tried) {
    if (object != tried && JdkObjects.differs(tried, object)) throw refusal();
  }

  /** What a call gives in place of a way into an object, such as an iterator. */
  @Nullable Object guardView(@Nullable Object view, @Nullable Object of, Class<?> type) {
    return view != null && of != null && containsJdkObject(of) ? Views.over(view, type) : view;
  }

  @Nullable Object guardEntries(@Nullable Object entries, Object map) {
    return entries != null && containsJdkObject(map) ? Views.overEntries(entries) : entries;
  }

  /** For a function whose result the JDK fills. */
  Supplier<?> guardMaker(Supplier<?> maker) {
    return () -> requireOwn(maker.get());
  }

  IntFunction<?> guardMaker(IntFunction<?> maker) {
    return size -> requireOwn(maker.apply(size));
  }

  /** The same exception as from a constant that cannot be changed at all. */
  static UnsupportedOperationException refusal() {
    return new UnsupportedOperationException(
        "this changes an object from outside the rule, which outlives the task; copy it first");
  }
}
