package blackboard.program.constants;

import java.lang.constant.ClassDesc;
import java.lang.invoke.CallSite;
import java.lang.invoke.ConstantCallSite;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.Spliterator;
import java.util.WeakHashMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collector;
import org.jspecify.annotations.Nullable;

/**
 * The changeable objects that outlive one program's tasks. Its code asks here, through {@link
 * Guards}, before it changes an object of their types, and fails if that is one of them. No change
 * ever happens, so tasks on other threads need no lock and nothing is undone. A store or a call
 * that changes nothing passes. Public only because the rewritten code links to it.
 */
public final class Constants {
  /** What the JDK has built functions from, while a program is set up on this thread. */
  private static final ThreadLocal<IdentityHashMap<Object, List<Object>>> HIDDEN_PARTS =
      new ThreadLocal<>();

  /** By the result of each {@code define} that has run on these classes, while that is in use. */
  private final Map<Object, List<Object>> bySetup = new WeakHashMap<>();

  /** Not volatile, which would keep it in loops: no task can meet an object before it is here. */
  private ObjectSet all = new ObjectSet(List.of());

  /** Links a guard to the method of that name here, for the program that it is in. */
  public static CallSite link(MethodHandles.Lookup caller, String name, MethodType type)
      throws ReflectiveOperationException {
    Constants constants = ((GuardedLoader) caller.lookupClass().getClassLoader()).constants;
    // Pushing an empty memo would lengthen methods that only just fit.
    if (name.equals("storeElementWithoutMemo")) {
      MethodHandle withMemo =
          MethodHandles.lookup()
              .bind(constants, "storeElement", type.appendParameterTypes(Object.class));
      return new ConstantCallSite(
          MethodHandles.insertArguments(withMemo, type.parameterCount(), (Object) null));
    }
    return new ConstantCallSite(MethodHandles.lookup().bind(constants, name, type));
  }

  /** Runs a program's initializers, its {@code define} and {@link #freeze}. */
  public static <T> T duringSetup(Supplier<T> setup) {
    HIDDEN_PARTS.set(new IdentityHashMap<>());
    try {
      return setup.get();
    } finally {
      HIDDEN_PARTS.remove();
    }
  }

  /**
   * Adds what a setup has left, and returns the types that the program's code must guard.
   *
   * @param root leads to all that {@code define} has given to the runtime
   */
  public Set<ClassDesc> freeze(List<Class<?>> classes, Object root) throws IllegalAccessException {
    // An initializer that overflowed a task's stack would break its class until the next restart.
    MethodHandles.lookup().ensureInitialized(Views.class);
    MethodHandles.lookup().ensureInitialized(Mutators.class);
    MethodHandles.lookup().ensureInitialized(GuardedCollector.class);
    var survey = new Survey(HIDDEN_PARTS.get(), classes, root);
    synchronized (bySetup) {
      bySetup.put(root, survey.changeable);
      all = new ObjectSet(bySetup.values().stream().flatMap(List::stream).toList());
    }
    return survey.types();
  }

  /**
   * Why a task would change one of a setup's constants past every guard, if it would. No task may
   * use them afterwards.
   */
  public static Optional<String> whyUnguardable(List<Class<?>> classes, Object root) {
    return new Survey(HIDDEN_PARTS.get(), classes, root).whyUnguardable();
  }

  /** Notes what the JDK has built a function from, which no survey could find inside it. */
  void notePart(@Nullable Object whole, @Nullable Object part) {
    var parts = HIDDEN_PARTS.get();
    if (parts != null && whole != null && part != null) {
      parts.computeIfAbsent(whole, _ -> new ArrayList<>()).add(part);
    }
  }

  /** One that the program has built from scratch changes only by guarded code of its own. */
  private boolean containsJdkObject(Object object) {
    return all.contains(object) && JdkObjects.canChange(object);
  }

  /** What a {@linkplain LoopStores memo} holds before its loop, which may never reach the store. */
  @Nullable Object memoOf(@Nullable Object object) {
    return object != null && object.getClass().isArray() ? nextMemo(object, null) : null;
  }

  @Nullable Object memoOf(@Nullable Object object, int index) {
    return object instanceof Object[] rows && index >= 0 && index < rows.length
        ? memoOf(rows[index])
        : null;
  }

  /** An array that needs no lookup is not worth keeping alive. */
  @SuppressWarnings("ReferenceEquality")
  @Nullable Object nextMemo(Object array, @Nullable Object memo) {
    return array != memo && all.needsLookup(array) && !all.contains(array) ? array : memo;
  }

  void storeElement(Object array, int index, int value, @Nullable Object memo) {
    if (all.containsArray(array, memo)) {
      requireSame(
          array instanceof boolean[] flags ? (flags[index] ? 1 : 0) : Array.getInt(array, index),
          value);
    }
  }

  void storeElement(Object array, int index, long value, @Nullable Object memo) {
    if (all.containsArray(array, memo)) requireSame(Array.get(array, index), value);
  }

  void storeElement(Object array, int index, float value, @Nullable Object memo) {
    if (all.containsArray(array, memo)) requireSame(Array.get(array, index), value);
  }

  void storeElement(Object array, int index, double value, @Nullable Object memo) {
    if (all.containsArray(array, memo)) requireSame(Array.get(array, index), value);
  }

  void storeElement(Object array, int index, @Nullable Object value, @Nullable Object memo) {
    if (all.containsArray(array, memo)) requireSame(Array.get(array, index), value);
  }

  void storeField(Object object, int old, int value) {
    if (all.contains(object)) requireSame(old, value);
  }

  void storeField(Object object, long old, long value) {
    if (all.contains(object)) requireSame(old, value);
  }

  void storeField(Object object, float old, float value) {
    if (all.contains(object)) requireSame(old, value);
  }

  void storeField(Object object, double old, double value) {
    if (all.contains(object)) requireSame(old, value);
  }

  void storeField(Object object, @Nullable Object old, @Nullable Object value) {
    if (all.contains(object)) requireSame(old, value);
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

  /** What a cast or an {@code instanceof} is tried on. */
  @Nullable Object fitView(@Nullable Object object, Class<?> type) {
    return object == null || type.isInstance(object) ? object : Views.as(object, type);
  }

  @Nullable Object guardEntries(@Nullable Object entries, Object map) {
    return entries != null && containsJdkObject(map) ? Views.overEntries(entries) : entries;
  }

  @SuppressWarnings("unchecked")
  Collector<?, ?, ?> guardCollector(Collector<?, ?, ?> collector) {
    return new GuardedCollector((Collector<Object, Object, Object>) collector, this);
  }

  /** For a result that the JDK may step through. One with nothing left cannot change. */
  void requireOwnSteps(@Nullable Object result) {
    if (result == null || !containsJdkObject(result)) return;
    if ((result instanceof Iterator<?> steps && steps.hasNext())
        || (result instanceof Spliterator<?> parts && parts.getExactSizeIfKnown() != 0)) {
      throw refusal();
    }
  }

  /** For a function whose result the JDK fills or steps through. */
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
