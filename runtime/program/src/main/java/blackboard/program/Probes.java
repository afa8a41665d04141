package blackboard.program;

import blackboard.wire.codec.Defaults;
import java.lang.reflect.Array;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.ToLongFunction;

/**
 * Judges a program's functions by what they give for a few made-up tuples. Comparing code instead
 * would refuse a renamed key function, and miss a change in a method that it calls. A probe can
 * show that two functions differ, but never that they do not.
 */
final class Probes {
  private static final int COUNT = 8;
  private static final int MAX_DEPTH = 6;

  private Probes() {}

  /** The function's value for each probe; empty where the record or the function refuses it. */
  static List<OptionalLong> of(Class<?> record, ToLongFunction<Object> function) {
    var values = new ArrayList<OptionalLong>();
    for (int probe = 0; probe < COUNT; probe++) {
      try {
        values.add(OptionalLong.of(function.applyAsLong(sample(record, probe, 0))));
      } catch (RuntimeException | ReflectiveOperationException | AssertionError e) {
        values.add(OptionalLong.empty());
      }
    }
    return values;
  }

  /** A made-up tuple, unless the record refuses it. It runs the program's code. */
  static Optional<Object> tuple(Class<?> record, long seed) {
    try {
      return Optional.of(sample(record, seed, 0));
    } catch (RuntimeException | ReflectiveOperationException _) {
      return Optional.empty();
    }
  }

  static boolean differ(List<OptionalLong> before, List<OptionalLong> after) {
    for (int i = 0; i < Math.min(before.size(), after.size()); i++) {
      if (before.get(i).isPresent()
          && after.get(i).isPresent()
          && !before.get(i).equals(after.get(i))) {
        return true;
      }
    }
    return false;
  }

  /** A value that depends only on the seed, so that a field keeps it when others are appended. */
  private static Object sample(Type type, long seed, int depth)
      throws ReflectiveOperationException {
    var random = new Random(seed * 0x9e3779b97f4a7c15L);
    int number = 1 + random.nextInt(random.nextBoolean() ? 100 : 1_000_000);
    var plain =
        Shapes.boxed((Class<?>) (type instanceof ParameterizedType p ? p.getRawType() : type));
    if (depth > MAX_DEPTH || (depth == MAX_DEPTH && (plain == Set.class || plain == Map.class))) {
      return Defaults.of(plain).orElseThrow();
    } else if (type instanceof ParameterizedType generic) {
      Object element = sample(generic.getActualTypeArguments()[0], number, depth + 1);
      if (plain == Set.class) {
        return Set.of(element);
      } else if (plain == Map.class) {
        return Map.of(
            element, sample(generic.getActualTypeArguments()[1], random.nextLong(), depth + 1));
      }
      return plain == List.class ? List.of(element) : Optional.of(element);
    } else if (plain.isRecord()) {
      RecordComponent[] fields = plain.getRecordComponents();
      var types = new Class<?>[fields.length];
      var values = new Object[fields.length];
      for (int i = 0; i < fields.length; i++) {
        types[i] = fields[i].getType();
        values[i] = sample(fields[i].getGenericType(), random.nextLong(), depth + 1);
      }
      var constructor = plain.getDeclaredConstructor(types);
      constructor.setAccessible(true);
      return constructor.newInstance(values);
    } else if (plain.isArray()) {
      Object array = Array.newInstance(plain.getComponentType(), 2);
      for (int i = 0; i < 2; i++) {
        Array.set(array, i, sample(plain.getComponentType(), random.nextLong(), depth + 1));
      }
      return array;
    } else if (plain.isEnum()) {
      return plain.getEnumConstants()[number % plain.getEnumConstants().length];
    } else if (plain.isInterface()) {
      Class<?>[] cases = plain.getPermittedSubclasses();
      return sample(cases[number % cases.length], number, depth + 1);
    }
    return switch (Defaults.of(plain).orElseThrow()) {
      case Long _ -> Long.valueOf(number);
      case Integer _ -> Integer.valueOf(number);
      case Short _ -> Short.valueOf((short) number);
      case Byte _ -> Byte.valueOf((byte) number);
      case Character _ -> Character.valueOf((char) ('A' + number % 58));
      case Boolean _ -> Boolean.valueOf(number % 2 == 0);
      case Float _ -> Float.valueOf(number / 8f);
      case Double _ -> Double.valueOf(number / 8.0);
      case OptionalInt _ -> OptionalInt.of(number);
      case OptionalLong _ -> OptionalLong.of(number);
      case Instant _ -> Instant.ofEpochMilli(number * 1_234_567L);
      case LocalDate _ -> LocalDate.ofEpochDay(number % 30_000);
      case Duration _ -> Duration.ofMillis(number * 1_001L);
      case BigDecimal _ -> BigDecimal.valueOf(number, 2);
      case UUID _ -> new UUID(random.nextLong(), random.nextLong());
      default -> "Probe " + number;
    };
  }
}
