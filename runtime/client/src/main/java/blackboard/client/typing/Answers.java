package blackboard.client.typing;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import java.lang.invoke.MethodType;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Turns a query's answer into the caller's classes. A class such as {@code List} does not name
 * those of its elements, so they are looked up beside the question's.
 *
 * @param question the caller's class
 * @param programs the program's class for the same question
 */
public record Answers(Class<?> question, Class<?> programs) {
  @SuppressWarnings("unchecked") // The class of a primitive has its wrapper as R.
  public <R> R convert(Object answer, Class<R> wanted) {
    var boxed = (Class<R>) MethodType.methodType(wanted).wrap().returnType();
    Object own = isContainer(answer) && isForeign(answer) ? copy(answer) : answer;
    return boxed.cast(LookAlikes.convert(own, boxed, "the answer"));
  }

  private boolean isContainer(Object value) {
    return value instanceof Collection
        || (value instanceof Object[] && !isPrograms(value))
        || value instanceof Map
        || value instanceof Optional
        || value instanceof Map.Entry;
  }

  /** Whether it is, or holds, a value of a class that the caller does not share. */
  private boolean isForeign(@Nullable Object value) {
    return !question.equals(programs)
        && switch (value) {
          case null -> false;
          case Optional<?> optional -> isForeign(optional.orElse(null));
          case Collection<?> all -> all.stream().anyMatch(this::isForeign);
          case Map<?, ?> map -> isForeign(map.entrySet());
          case Map.Entry<?, ?> entry -> isForeign(entry.getKey()) || isForeign(entry.getValue());
          case Object[] items -> isPrograms(items) || isForeign(Arrays.asList(items));
          default -> isPrograms(value);
        };
  }

  private @Nullable Object own(@Nullable Object part) {
    return part != null && isForeign(part) ? copy(part) : part;
  }

  private Object copy(Object foreign) {
    return switch (foreign) {
      case Optional<?> optional -> optional.map(this::copy);
      case Collection<?> all -> {
        Collection<@Nullable Object> copy = emptyLike(all);
        all.forEach(item -> copy.add(own(item)));
        yield copy;
      }
      case Object[] items when !isPrograms(items) ->
          Arrays.stream(items).map(this::own).toArray(length -> Arrays.copyOf(items, length));
      case Map<?, ?> map -> {
        Map<@Nullable Object, @Nullable Object> copy = emptyLike(map);
        map.forEach((key, item) -> copy.put(own(key), own(item)));
        yield copy;
      }
      case Map.Entry<?, ?> entry ->
          new AbstractMap.SimpleImmutableEntry<>(own(entry.getKey()), own(entry.getValue()));
      default -> LookAlikes.convert(foreign, callersClassOf(foreign), "a part of the answer");
    };
  }

  @SuppressWarnings({"JdkObsolete", "unchecked", "rawtypes"}) // The elements' types are not known.
  private Collection<@Nullable Object> emptyLike(Collection<?> all) {
    return switch (all) {
      case SortedSet<?> sorted -> new TreeSet<>(ownOrder(sorted.comparator()));
      case PriorityQueue<?> queue -> new PriorityQueue<>(ownOrder(queue.comparator()));
      case EnumSet<?> set -> EnumSet.noneOf((Class) callersClassOf(set.iterator().next()));
      case Set<?> _ -> new LinkedHashSet<>();
      case Queue<?> _ -> new LinkedList<>();
      default -> new ArrayList<>();
    };
  }

  @SuppressWarnings({"unchecked", "rawtypes"}) // The keys' type is not known.
  private Map<@Nullable Object, @Nullable Object> emptyLike(Map<?, ?> map) {
    return switch (map) {
      case SortedMap<?, ?> sorted -> new TreeMap<>(ownOrder(sorted.comparator()));
      case EnumMap<?, ?> _ -> new EnumMap(callersClassOf(map.keySet().iterator().next()));
      default -> new LinkedHashMap<>();
    };
  }

  /** The program's comparator knows only its own classes, so it is shown those. */
  @SuppressWarnings("unchecked")
  private @Nullable Comparator<@Nullable Object> ownOrder(@Nullable Comparator<?> order) {
    if (order == null) return null;
    var back = new Answers(/* question= */ programs, /* programs= */ question);
    return (a, b) -> ((Comparator<@Nullable Object>) order).compare(back.own(a), back.own(b));
  }

  private boolean isPrograms(Object value) {
    return programs.getClassLoader().equals(value.getClass().getClassLoader());
  }

  private Class<?> callersClassOf(Object foreign) {
    Class<?> type =
        foreign instanceof Enum<?> constant ? constant.getDeclaringClass() : foreign.getClass();
    // A caller with its own copy of the question keeps its other copies beside that.
    String beside =
        question
            .getName()
            .substring(0, question.getName().length() - question.getSimpleName().length());
    boolean hasOwnCopies = !question.getName().equals(programs.getName());
    return load(hasOwnCopies ? beside + type.getSimpleName() : type.getName())
        .or(() -> load(type.getName()))
        .orElseThrow(() ->
            new Refused(
                Reason.INVALID,
                "the answer holds a %s, and you have no such class beside %s; have the query return a record that holds the collection"
                    .formatted(type.getSimpleName(), question.getSimpleName())));
  }

  private Optional<Class<?>> load(String name) {
    try {
      return Optional.of(Class.forName(name, false, question.getClassLoader()));
    } catch (ClassNotFoundException _) {
      return Optional.empty();
    }
  }
}
