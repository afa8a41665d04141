package blackboard.program.constants;

import blackboard.program.budget.ProgramLoader;
import java.lang.constant.ClassDesc;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.Buffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import java.util.stream.BaseStream;
import org.jspecify.annotations.Nullable;

/** Finds the changeable objects that a program's initializers and {@code define} have left. */
final class Survey {
  /** An object, and whether the program holds it or only the runtime does. */
  private record Found(Object object, boolean isPrograms) {}

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          var fields = new ArrayList<Field>();
          for (Class<?> each = type;
              each != null && !each.getModule().isNamed();
              each = each.getSuperclass()) {
            fields.addAll(declaredBy(each, false));
          }
          return fields;
        }
      };

  /** These are local classes, which no program can name. */
  private static final Pattern STREAMS_STATE =
      Pattern.compile("java\\.util\\.stream\\.(Collectors|Gatherers)(\\$\\w+)*\\$\\d+[A-Z]\\w+");

  final List<Object> changeable = new ArrayList<>();
  private final IdentityHashMap<Object, List<Object>> hiddenParts;
  private final ArrayDeque<Found> unread = new ArrayDeque<>();
  private final Set<Object> ofProgram = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<Object> ofRuntime = Collections.newSetFromMap(new IdentityHashMap<>());

  /** Starts from the static fields of a program's classes, and from the runtime's objects. */
  Survey(IdentityHashMap<Object, List<Object>> hiddenParts, List<Class<?>> classes, Object root) {
    this.hiddenParts = hiddenParts;
    reach(root, false);
    for (Class<?> type : classes) {
      for (Field field : declaredBy(type, true)) {
        // No source can name the compiler's tables for enums.
        if (!field.isSynthetic()) reach(valueOf(field, null), true);
      }
    }
    while (!unread.isEmpty()) {
      Found found = unread.remove();
      if (found.isPrograms && isChangeable(found.object)) changeable.add(found.object);
      forEachPart(found.object, part -> reach(part, found.isPrograms));
    }
  }

  /** Every type as which the program's code could hold one of the objects. */
  Set<ClassDesc> types() {
    var types = new HashSet<ClassDesc>();
    changeable.stream().map(Object::getClass).distinct().forEach(it -> addWithParents(it, types));
    return types;
  }

  /** Finding that out may change a map, so this is only for a copy that no task will use. */
  Optional<String> whyUnguardable() {
    return ofProgram.stream()
        .filter(it -> !JdkObjects.isFromScratch(it))
        .flatMap(it -> whyUnguardable(it).stream())
        .min(String::compareTo);
  }

  private Optional<String> whyUnguardable(Object object) {
    if (object instanceof Map<?, ?> map && isInAccessOrder(map)) {
      return Optional.of(
          "a LinkedHashMap in access order outlives the tasks, and each get would change it;"
              + " use the order of insertion, or make the map inside the rule");
    }
    String what;
    if (object instanceof BaseStream<?, ?>) {
      what = "a stream";
    } else if (STREAMS_STATE.matcher(object.getClass().getName()).matches()) {
      what = "the state of a collector or a gatherer";
    } else if (isConsumer(object)
        && hiddenParts.getOrDefault(object, List.of()).stream()
            .anyMatch(part -> isConsumer(part) && JdkObjects.canChange(part))) {
      what = "a consumer that fills statistics or a builder";
    } else {
      return Optional.empty();
    }
    return Optional.of(
        what + " outlives the tasks, and each use would change it; make it inside the rule");
  }

  private static boolean isConsumer(Object object) {
    return object instanceof Consumer
        || object instanceof IntConsumer
        || object instanceof LongConsumer
        || object instanceof DoubleConsumer;
  }

  /** No method tells, and the map may lie behind an unmodifiable view. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean isInAccessOrder(Map<?, ?> map) {
    if (map.size() < 2 || map instanceof SortedMap) return false;
    Object first = map.keySet().iterator().next();
    var _ = map.get(first);
    return map.keySet().iterator().next() != first;
  }

  private static void addWithParents(@Nullable Class<?> type, Set<ClassDesc> types) {
    if (type == null) return;
    type.describeConstable().ifPresent(types::add);
    if (Object[].class.isAssignableFrom(type)) types.add(Guards.OBJECTS);
    addWithParents(type.getSuperclass(), types);
    Arrays.stream(type.getInterfaces()).forEach(parent -> addWithParents(parent, types));
  }

  private void reach(@Nullable Object object, boolean fromProgram) {
    if (object == null || JdkObjects.isPlainValue(object) || object instanceof ClassLoader) return;
    ClassLoader loader = object.getClass().getClassLoader();
    boolean isPrograms =
        loader instanceof ProgramLoader
            || (fromProgram && (loader == null || JdkObjects.isContainer(object)));
    if ((isPrograms ? ofProgram : ofRuntime).add(object)) unread.add(new Found(object, isPrograms));
  }

  private static boolean isChangeable(Object object) {
    return JdkObjects.canChange(object)
        || FIELDS.get(object.getClass()).stream()
            .anyMatch(field -> !Modifier.isFinal(field.getModifiers()));
  }

  private void forEachPart(Object object, Consumer<@Nullable Object> action) {
    FIELDS.get(object.getClass()).forEach(field -> action.accept(valueOf(field, object)));
    hiddenParts.getOrDefault(object, List.of()).forEach(action);
    // A collection that a program has built from scratch may have no end, but it has fields.
    if (JdkObjects.isFromScratch(object)) return;
    try {
      forEachElement(object, action);
    } catch (RuntimeException _) {
      // Such as a sublist whose list has grown since. No task can read it either.
    }
  }

  private static void forEachElement(Object object, Consumer<@Nullable Object> action) {
    switch (object) {
      case Object[] array -> Arrays.asList(array).forEach(action);
      case List<?> copies when copies.getClass().getSimpleName().equals("CopiesList") ->
          copies.stream().limit(1).forEach(action);
      case Collection<?> items -> items.forEach(action);
      case Map<?, ?> map -> map.forEach((key, value) -> Arrays.asList(key, value).forEach(action));
      case Map.Entry<?, ?> entry -> Arrays.asList(entry.getKey(), entry.getValue()).forEach(action);
      // The first copy trims the original, which size() would show.
      case BitSet bits -> {
        var _ = bits.clone();
      }
      case Optional<?> optional -> optional.ifPresent(action);
      case Buffer buffer when buffer.hasArray() -> action.accept(buffer.array());
      default -> {}
    }
    switch (object) {
      case SortedMap<?, ?> map -> action.accept(map.comparator());
      case SortedSet<?> set -> action.accept(set.comparator());
      case PriorityQueue<?> queue -> action.accept(queue.comparator());
      default -> {}
    }
  }

  private static List<Field> declaredBy(Class<?> type, boolean statics) {
    return Arrays.stream(type.getDeclaredFields())
        .filter(it -> Modifier.isStatic(it.getModifiers()) == statics && it.trySetAccessible())
        .toList();
  }

  private static @Nullable Object valueOf(Field field, @Nullable Object object) {
    try {
      return field.get(object);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot read " + field, e);
    }
  }
}
