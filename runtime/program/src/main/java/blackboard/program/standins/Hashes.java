package blackboard.program.standins;

import blackboard.program.purity.IdentityHashes;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a value's hash code is <em>steady</em>: sure to be the same in every process. It
 * judges the value itself, where {@link IdentityHashes} has only declared types.
 */
public final class Hashes {
  /** Judging a key costs as much as storing it, so a large table does without. */
  private static final int MOST_JUDGED_KEYS = 256;

  private static final ClassValue<Predicate<Object>> TESTS =
      new ClassValue<>() {
        @Override
        protected Predicate<Object> computeValue(Class<?> type) {
          return testOf(type);
        }
      };

  private Hashes() {}

  /**
   * Whether the JDK's order would be the same in every process with this key too. In a crowded
   * bucket, keys that share a hash code and cannot be compared are sorted by their identity.
   *
   * @param holds asks the table, which has this size
   */
  static boolean keepsOrder(@Nullable Object key, int size, Predicate<Object> holds) {
    return key == null
        || isPlain(key)
        || (size < MOST_JUDGED_KEYS && isSteady(key) && !holds.test(new Rival(key)));
  }

  /** Whether it is steady, and can be compared. */
  static boolean isPlain(Object key) {
    return key instanceof String
        || key instanceof Long
        || key instanceof Integer
        || key instanceof Character
        || key instanceof Double;
  }

  /** Finds any other key with the same hash code. */
  private record Rival(Object key) {
    @Override
    public int hashCode() {
      return key.hashCode();
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return !key.equals(other);
    }
  }

  private static boolean isSteady(@Nullable Object value) {
    return value == null || isPlain(value) || TESTS.get(value.getClass()).test(value);
  }

  private static boolean areSteady(Collection<?> values) {
    for (Object value : values) {
      if (!isSteady(value)) return false;
    }
    return true;
  }

  private static Predicate<Object> testOf(Class<?> type) {
    Method hashCode = hashCodeOf(type);
    Class<?> owner = hashCode.getDeclaringClass();
    if (owner == Object.class || owner == Enum.class) {
      return _ -> false;
    } else if (owner.getClassLoader() == null) {
      return Hashes::holdsOnlySteady;
    }
    // The compiler's is final. One that the author wrote may hash anything.
    return type.isRecord() && Modifier.isFinal(hashCode.getModifiers())
        ? testOfFields(type)
        : _ -> false;
  }

  static Method hashCodeOf(Class<?> type) {
    try {
      return type.getMethod("hashCode");
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException(type + " has no hashCode", e);
    }
  }

  private static boolean holdsOnlySteady(Object value) {
    return switch (value) {
      case Collection<?> all -> areSteady(all);
      case Map<?, ?> map -> areSteady(map.entrySet());
      case Map.Entry<?, ?> entry -> isSteady(entry.getKey()) && isSteady(entry.getValue());
      case Optional<?> optional -> isSteady(optional.orElse(null));
      default -> true;
    };
  }

  private static Predicate<Object> testOfFields(Class<?> record) {
    Field[] doubted =
        Arrays.stream(record.getDeclaredFields())
            .filter(field -> !Modifier.isStatic(field.getModifiers()))
            .filter(field -> !field.getType().isPrimitive() && field.getType() != String.class)
            .toArray(Field[]::new);
    Field.setAccessible(doubted, true);
    return value -> {
      try {
        for (Field field : doubted) {
          if (!isSteady(field.get(value))) return false;
        }
        return true;
      } catch (IllegalAccessException e) {
        throw new IllegalStateException(e);
      }
    };
  }
}
