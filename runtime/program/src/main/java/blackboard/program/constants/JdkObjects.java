package blackboard.program.constants;

import blackboard.program.budget.ProgramLoader;
import java.lang.reflect.Array;
import java.lang.reflect.Modifier;
import java.nio.Buffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CharsetEncoder;
import java.security.MessageDigest;
import java.time.format.DateTimeFormatterBuilder;
import java.util.AbstractMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.DoubleSummaryStatistics;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.Spliterator;
import java.util.StringJoiner;
import java.util.StringTokenizer;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.Vector;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;

/** Which of the JDK's objects can change, and how to try a call on a copy of one. */
final class JdkObjects {
  /** All that a program may use and that can change, besides arrays and collections. */
  private static final List<Class<?>> STATEFUL =
      List.of(
          Appendable.class,
          BitSet.class,
          Buffer.class,
          CharsetDecoder.class,
          CharsetEncoder.class,
          Checksum.class,
          DateTimeFormatterBuilder.class,
          DoubleStream.Builder.class,
          DoubleSummaryStatistics.class,
          IntStream.Builder.class,
          IntSummaryStatistics.class,
          Iterator.class,
          Locale.Builder.class,
          LongStream.Builder.class,
          LongSummaryStatistics.class,
          Map.Entry.class,
          Matcher.class,
          MessageDigest.class,
          RandomGenerator.class,
          Spliterator.class,
          Stream.Builder.class,
          StringJoiner.class,
          StringTokenizer.class,
          Throwable.class);

  private static final Pattern UNMODIFIABLE =
      Pattern.compile(
          """
          java\\.util\\.( ImmutableCollections | Collections\\$(Unmodifiable|Empty|Singleton|Copies)
              | KeyValueHolder | AbstractMap\\$SimpleImmutable ).*
          """,
          Pattern.COMMENTS);

  private static final ClassValue<Boolean> CAN_CHANGE =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return !isFromScratch(type)
              && (Iterator.class.isAssignableFrom(type)
                  || !UNMODIFIABLE.matcher(type.getName()).matches())
              && (Collection.class.isAssignableFrom(type)
                  || Map.class.isAssignableFrom(type)
                  || STATEFUL.stream().anyMatch(it -> it.isAssignableFrom(type)));
        }
      };

  private JdkObjects() {}

  /** Whether something other than a store to one of the program's fields can change it. */
  static boolean canChange(Object object) {
    return object.getClass().isArray()
        ? Array.getLength(object) > 0
        : CAN_CHANGE.get(object.getClass());
  }

  /** Whether it is of a program's class that inherits no state from the JDK. */
  static boolean isFromScratch(Object object) {
    return isFromScratch(object.getClass());
  }

  private static boolean isFromScratch(Class<?> type) {
    Class<?> base = type;
    while (base.getClassLoader() instanceof ProgramLoader) base = base.getSuperclass();
    return base != type
        && !type.isArray()
        && (base == Object.class || Modifier.isAbstract(base.getModifiers()));
  }

  static boolean isContainer(Object object) {
    return object instanceof Collection || object instanceof Map || object instanceof Object[];
  }

  /** Whether it never changes, and an equal one can take its place. */
  static boolean isPlainValue(Object object) {
    return object.getClass().getClassLoader() == null
        && (object instanceof String
            || object instanceof Number
            || object instanceof Boolean
            || object instanceof Character
            || object instanceof UUID
            || object.getClass().getPackageName().equals("java.time"));
  }

  /** An equal list is another list: the task may go on to change it, and expect to find it here. */
  @SuppressWarnings("ReferenceEquality")
  static boolean isSame(@Nullable Object one, @Nullable Object other) {
    return one == other || (one != null && isPlainValue(one) && one.equals(other));
  }

  /** A shallow copy will do, since the changeable elements are constants themselves. */
  @SuppressWarnings("JdkObsolete")
  static Object copyOf(Object object) {
    if (object.getClass().isArray()) {
      int length = Array.getLength(object);
      Object copy = Array.newInstance(object.getClass().componentType(), length);
      System.arraycopy(object, 0, copy, 0, length);
      return copy;
    }
    return switch (object) {
      case ArrayDeque<?> deque -> deque.clone();
      case ArrayList<?> list -> list.clone();
      case BitSet bits -> bits.clone();
      case EnumMap<?, ?> map -> map.clone();
      case EnumSet<?> set -> set.clone();
      case HashMap<?, ?> map -> map.clone();
      case HashSet<?> set -> set.clone();
      case Vector<?> stack -> stack.clone();
      case PriorityQueue<?> queue -> new PriorityQueue<>(queue);
      case SortedMap<?, ?> map -> new TreeMap<>(map);
      case SortedSet<?> set -> new TreeSet<>(set);
      case Map<?, ?> map -> new LinkedHashMap<>(map);
      case Set<?> set -> new LinkedHashSet<>(set);
      // It is both a list and a queue.
      case Collection<?> items -> new LinkedList<>(items);
      case Map.Entry<?, ?> entry -> new AbstractMap.SimpleEntry<>(entry);
      default -> throw Constants.refusal();
    };
  }

  /** Whether a call has changed a {@linkplain #copyOf copy} of an object. */
  static boolean differs(Object copy, Object original) {
    if (!isContainer(original) && !(original instanceof Map.Entry)) {
      return !Objects.deepEquals(original, copy);
    }
    // A hash table's copy may have an order of its own.
    List<@Nullable Object> before = elementsOf(copyOf(original));
    List<@Nullable Object> after = elementsOf(copy);
    return before.size() != after.size()
        || IntStream.range(0, before.size()).anyMatch(i -> !isSame(before.get(i), after.get(i)));
  }

  /** Those of a map are its keys and its values. */
  private static List<@Nullable Object> elementsOf(Object object) {
    var elements = new ArrayList<@Nullable Object>();
    switch (object) {
      case Object[] array -> elements.addAll(Arrays.asList(array));
      case Collection<?> items -> elements.addAll(items);
      case Map.Entry<?, ?> entry -> elements.add(entry.getValue());
      case Map<?, ?> map -> {
        elements.addAll(map.keySet());
        elements.addAll(map.values());
      }
      default -> {}
    }
    return elements;
  }
}
