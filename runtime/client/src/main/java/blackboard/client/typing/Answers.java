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
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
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
    return boxed.cast(LookAlikes.READ.convert(own, boxed, "the answer"));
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
        List<?> items = all.stream().map(this::own).toList();
        Collection<@Nullable Object> copy = emptyLike(all, items);
        copy.addAll(items);
        LookAlikes.requireAllMembers(all, copy);
        yield copy;
      }
      case Object[] items when !isPrograms(items) ->
          Arrays.stream(items).map(this::own).toArray(length -> Arrays.copyOf(items, length));
      case Map<?, ?> map -> {
        List<?> keys = map.keySet().stream().map(this::own).toList();
        Map<@Nullable Object, @Nullable Object> copy = emptyLike(map, keys);
        Iterator<?> values = map.values().iterator();
        keys.forEach(key -> copy.put(key, own(values.next())));
        LookAlikes.requireAllMembers(keys, copy.keySet());
        yield copy;
      }
      case Map.Entry<?, ?> entry ->
          new AbstractMap.SimpleImmutableEntry<>(own(entry.getKey()), own(entry.getValue()));
      default -> LookAlikes.READ.convert(foreign, callersClassOf(foreign), "a part of the answer");
    };
  }

  @SuppressWarnings({"JdkObsolete", "unchecked", "rawtypes"}) // The elements' types are not known.
  private Collection<@Nullable Object> emptyLike(Collection<?> all, List<?> copies) {
    return switch (all) {
      case SortedSet<?> sorted -> new TreeSet<>(ownOrder(sorted.comparator(), sorted, copies));
      case PriorityQueue<?> queue ->
          new PriorityQueue<>(ownOrder(queue.comparator(), queue, copies));
      case EnumSet<?> set -> EnumSet.noneOf((Class) callersClassOf(set.iterator().next()));
      case Set<?> _ -> new LinkedHashSet<>();
      case Queue<?> _ -> new LinkedList<>();
      default -> new ArrayList<>();
    };
  }

  @SuppressWarnings({"unchecked", "rawtypes"}) // The keys' type is not known.
  private Map<@Nullable Object, @Nullable Object> emptyLike(Map<?, ?> map, List<?> copies) {
    return switch (map) {
      case SortedMap<?, ?> sorted ->
          new TreeMap<>(ownOrder(sorted.comparator(), sorted.keySet(), copies));
      case EnumMap<?, ?> _ -> new EnumMap(callersClassOf(map.keySet().iterator().next()));
      default -> new LinkedHashMap<>();
    };
  }

  /**
   * A sorted set's members keep their ranks, since its comparator may go by identity, or by a
   * snapshot that has closed. For the rest, the comparator is shown the program's own classes.
   */
  @SuppressWarnings("unchecked")
  private @Nullable Comparator<@Nullable Object> ownOrder(
      @Nullable Comparator<?> order, Collection<?> members, List<?> copies) {
    if (order == null) return null;
    Object[] originals = members.toArray();
    var ranks = new IdentityHashMap<@Nullable Object, Integer>();
    for (int i = 0; i < originals.length; i++) ranks.put(copies.get(i), i);
    var back = new Answers(/* question= */ programs, /* programs= */ question);
    return (a, b) -> {
      Integer one = ranks.get(a);
      Integer other = ranks.get(b);
      if (one != null && other != null && members instanceof Set) return one.compareTo(other);
      return ((Comparator<@Nullable Object>) order)
          .compare(
              one == null ? back.own(a) : originals[one],
              other == null ? back.own(b) : originals[other]);
    };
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
