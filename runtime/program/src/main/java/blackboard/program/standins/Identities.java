package blackboard.program.standins;

import blackboard.program.budget.ProgramLoader;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a program gets in place of {@code hashCode} and {@code toString}, so that no object's
 * identity shows in a result. An enum hashes as its name does. An array, or any other object that
 * equals only itself, hashes as 0 and is printed with that. All other values have the JDK's hash,
 * on which stored keys may depend. Public only because the code that {@link StandIns} rewrites
 * calls it.
 */
public final class Identities {
  /**
   * Whether the program itself has asked for the hash that is being computed. A hash table that
   * asks gets true identities, or all its keys could collide. It shows them to nobody.
   */
  private static final ThreadLocal<boolean[]> IS_SHOWN =
      ThreadLocal.withInitial(() -> new boolean[1]);

  private static final ClassValue<ToIntFunction<Object>> HASHES =
      new ClassValue<>() {
        @Override
        protected ToIntFunction<Object> computeValue(Class<?> type) {
          return hashOf(type);
        }
      };

  private Identities() {}

  /** For {@link Object#hashCode}. */
  public static int hashOfObject(Object value) {
    return hashCode(Objects.requireNonNull(value));
  }

  /** For {@link Objects#hashCode}. */
  public static int hashCode(@Nullable Object value) {
    return value == null || Hashes.isPlain(value) ? Objects.hashCode(value) : shown(value);
  }

  /** For {@link Arrays#hashCode(Object[])}. */
  public static int hashCode(Object @Nullable [] values) {
    return values == null ? 0 : shown(Arrays.asList(values));
  }

  /** For {@link Objects#hash}. */
  public static int hash(Object @Nullable [] values) {
    return hashCode(values);
  }

  /** For {@link Arrays#deepHashCode}. */
  public static int deepHashCode(Object @Nullable [] values) {
    return values == null ? 0 : Arrays.deepHashCode(leavesHashed(values));
  }

  private static Object[] leavesHashed(Object[] values) {
    return Arrays.stream(values)
        .map(it ->
            it instanceof Object[] inner
                ? leavesHashed(inner)
                : it != null && it.getClass().isArray() ? it : Integer.valueOf(hashCode(it)))
        .toArray();
  }

  private static int shown(Object value) {
    boolean[] isShown = IS_SHOWN.get();
    boolean was = isShown[0];
    isShown[0] = true;
    try {
      return part(value);
    } finally {
      isShown[0] = was;
    }
  }

  /** For one of the hashes from which a program's own {@code hashCode} makes its result. */
  public static int part(@Nullable Object value) {
    if (value == null) return 0;
    return Hashes.isPlain(value)
        ? value.hashCode()
        : HASHES.get(value.getClass()).applyAsInt(value);
  }

  /** The same for {@link Objects#hash}. */
  public static int parts(Object @Nullable [] values) {
    return values == null ? 0 : ofList(Arrays.asList(values));
  }

  /** For the {@code hashCode} that a class inherits from {@link Object}. */
  public static int identity(Object value) {
    return IS_SHOWN.get()[0] ? 0 : System.identityHashCode(value);
  }

  private static ToIntFunction<Object> hashOf(Class<?> type) {
    Class<?> owner = Hashes.hashCodeOf(type).getDeclaringClass();
    if (owner == Object.class) return Identities::identity;
    if (owner == Enum.class) return it -> ((Enum<?>) it).name().hashCode();
    if (owner.getClassLoader() instanceof ProgramLoader) return Object::hashCode;
    if (List.class.isAssignableFrom(type)) return it -> ofList((List<?>) it);
    if (Set.class.isAssignableFrom(type)) return it -> ofSet((Set<?>) it);
    if (Map.class.isAssignableFrom(type)) return it -> ofSet(((Map<?, ?>) it).entrySet());
    if (Map.Entry.class.isAssignableFrom(type)) return it -> ofEntry((Map.Entry<?, ?>) it);
    return type == Optional.class ? it -> part(((Optional<?>) it).orElse(null)) : Object::hashCode;
  }

  private static int ofList(List<?> items) {
    int hash = 1;
    for (Object item : items) hash = 31 * hash + part(item);
    return hash;
  }

  private static int ofSet(Set<?> items) {
    int hash = 0;
    for (Object item : items) hash += part(item);
    return hash;
  }

  private static int ofEntry(Map.Entry<?, ?> entry) {
    return part(entry.getKey()) ^ part(entry.getValue());
  }

  /** For {@link Object#toString}. */
  public static String textOfObject(Object value) {
    return masked(value.toString(), value);
  }

  /** For {@link String#valueOf(Object)}, with which the compiler joins texts. */
  public static String valueOf(@Nullable Object value) {
    return masked(String.valueOf(value), value);
  }

  /** For {@link Objects#toString(Object)}. */
  public static String toString(@Nullable Object value) {
    return valueOf(value);
  }

  /** For {@link Arrays#toString(Object[])}. */
  public static String toString(Object @Nullable [] values) {
    return values == null ? "null" : valueOf(Arrays.asList(values));
  }

  /** For {@link StringBuilder#append(Object)}. */
  public static StringBuilder append(StringBuilder text, @Nullable Object value) {
    return text.append(valueOf(value));
  }

  /** A text without the identities of the objects in the value that it was made from. */
  static String masked(String text, @Nullable Object value) {
    if (text == null || value == null || value instanceof String || text.indexOf('@') < 0) {
      return text;
    }
    String result = text;
    Set<Object> read = Collections.newSetFromMap(new IdentityHashMap<>());
    var unread = new ArrayDeque<>(List.of(value));
    while (!unread.isEmpty()) {
      Object next = unread.remove();
      if (Hashes.isPlain(next) || !read.add(next)) continue;
      result = result.replace(Objects.toIdentityString(next), next.getClass().getName() + "@0");
      printedParts(next).stream().filter(Objects::nonNull).forEach(unread::add);
    }
    return result;
  }

  private static Collection<?> printedParts(Object value) {
    return switch (value) {
      case Collection<?> items -> items;
      case Map<?, ?> map -> map.entrySet();
      case Map.Entry<?, ?> entry -> Arrays.asList(entry.getKey(), entry.getValue());
      case Optional<?> optional -> optional.stream().toList();
      case Record record when record.getClass().getClassLoader() instanceof ProgramLoader ->
          Arrays.stream(record.getClass().getDeclaredFields())
              .filter(field -> !Modifier.isStatic(field.getModifiers()))
              .map(field -> valueOf(field, record))
              .toList();
      default -> List.of();
    };
  }

  private static @Nullable Object valueOf(Field field, Record record) {
    try {
      field.setAccessible(true);
      return field.get(record);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot read " + field, e);
    }
  }
}
