package blackboard.program;

import blackboard.api.Field;
import blackboard.wire.codec.Codec;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.regex.Pattern;

/** Facts about the Java types of tuples and keys. */
final class Shapes {
  private static final Pattern CONSTANTS = Pattern.compile("[^(),]+");
  private static final Pattern NUMBER = Pattern.compile("#\\d+");

  /** A program may well have a record of its own called Duration. */
  private static final Set<Class<?>> NAMED_IN_FULL =
      Set.of(Instant.class, LocalDate.class, Duration.class, BigDecimal.class, UUID.class);

  private static final Set<Class<?>> COLLECTIONS = Set.of(List.class, Set.class, Map.class);

  private Shapes() {}

  /**
   * A type's whole structure as text. Types with equal texts have the same encoding. A part is
   * spelt out once, and then named: as {@code Id#2} if it is the second of several with that name.
   *
   * @throws IllegalArgumentException if some part cannot be stored
   */
  static String describe(Type type) {
    return describe(type, new HashMap<>());
  }

  private static String describe(Type type, Map<String, List<Type>> seen) {
    Codec.ofType(type); // Refuses what cannot be stored, naming the field.
    if (type instanceof ParameterizedType generic) {
      var arguments = new StringJoiner(", ", describeName(generic.getRawType()) + "<", ">");
      for (Type argument : generic.getActualTypeArguments()) {
        arguments.add(describe(argument, seen));
      }
      return arguments.toString();
    }
    var plain = (Class<?>) type;
    if (plain.isArray()) {
      return describe(plain.getComponentType(), seen) + "[]";
    }
    if (NAMED_IN_FULL.contains(plain)) {
      return plain.getName();
    }
    boolean compound = plain.isRecord() || plain.isEnum() || plain.isInterface();
    if (!compound) {
      return plain.getSimpleName();
    }
    List<Type> namesakes = seen.computeIfAbsent(plain.getSimpleName(), _ -> new ArrayList<>());
    if (namesakes.contains(plain)) {
      return plain.getSimpleName()
          + (namesakes.size() == 1 ? "" : "#" + (namesakes.indexOf(plain) + 1));
    }
    namesakes.add(plain);
    var parts = new StringJoiner(plain.isRecord() ? ", " : " | ", plain.getSimpleName() + "(", ")");
    if (plain.isRecord()) {
      for (RecordComponent field : plain.getRecordComponents()) {
        parts.add(describe(field.getGenericType(), seen) + " " + field.getName());
      }
    } else if (plain.isEnum()) {
      for (Object constant : plain.getEnumConstants()) {
        String name = ((Enum<?>) constant).name();
        // No type has that number, so the constant is not taken for a case of a sealed interface.
        parts.add(seen.containsKey(name) ? name + "#0" : name);
      }
    } else {
      for (Class<?> permitted : plain.getPermittedSubclasses()) {
        parts.add(describe(permitted, seen));
      }
    }
    return parts.toString();
  }

  /**
   * Joins two descriptions that differ only in constants at the ends of enums, so that each enum
   * has its longer list. Empty if they differ in anything else.
   */
  static Optional<String> join(String one, String other) {
    if (one.contains("#") == other.contains("#")) {
      return joinConstants(one, other);
    }
    String numbered = one.contains("#") ? one : other;
    return joinConstants(unnumbered(one), unnumbered(other))
        .map(both -> withConstantsOf(both, numbered));
  }

  /** The two differ only in numbers, and in constants just before a closing bracket. */
  private static String withConstantsOf(String joined, String numbered) {
    String[] own = numbered.split("\\)", -1);
    String[] longer = joined.split("\\)", -1);
    Arrays.setAll(own, i -> own[i] + longer[i].substring(unnumbered(own[i]).length()));
    return String.join(")", own);
  }

  static boolean areSame(String one, String other) {
    return one.equals(other) || one.equals(unnumbered(other)) || other.equals(unnumbered(one));
  }

  /** A description as releases up to 0.3.0 stored it. */
  private static String unnumbered(String text) {
    return NUMBER.matcher(text).replaceAll("");
  }

  private static Optional<String> joinConstants(String one, String other) {
    int at = Arrays.mismatch(one.toCharArray(), other.toCharArray());
    if (at < 0) {
      return Optional.of(one);
    }
    boolean oneIsShorter = one.startsWith(")", at);
    String shorter = oneIsShorter ? one : other;
    String longer = oneIsShorter ? other : one;
    int open = shorter.lastIndexOf('(', at);
    int close = longer.indexOf(')', at);
    if (open < 0
        || close < 0
        || !shorter.startsWith(")", at)
        || !longer.startsWith(" | ", at)
        || !CONSTANTS.matcher(longer).region(open + 1, close).matches()) {
      return Optional.empty();
    }
    return joinConstants(shorter.substring(at), longer.substring(close))
        .map(rest -> longer.substring(0, close) + rest);
  }

  private static String describeName(Type raw) {
    return ((Class<?>) raw).getSimpleName();
  }

  static boolean isImmutable(Type type) {
    return classesIn(type).stream().noneMatch(part -> part.isArray() || COLLECTIONS.contains(part));
  }

  static boolean holdsSetOrMap(Type type) {
    return classesIn(type).stream().anyMatch(part -> part == Set.class || part == Map.class);
  }

  static boolean holdsEnum(Type type) {
    return classesIn(type).stream().anyMatch(Class::isEnum);
  }

  /** Whether making a value runs a constructor of the program's. */
  static boolean holdsRecord(Type type) {
    return classesIn(type).stream().anyMatch(Class::isRecord);
  }

  static boolean holdsRecordNamed(Type type, String name) {
    return classesIn(type).stream()
        .anyMatch(it -> it.isRecord() && it.getSimpleName().equals(name));
  }

  /** A name that a description gives both to a type that it spells out and to a plain one. */
  static Optional<String> shadowedName(Type type) {
    Set<Class<?>> parts = classesIn(type);
    return parts.stream()
        .filter(part -> part.isRecord() || part.isEnum() || part.isSealed())
        .map(Class::getSimpleName)
        .filter(name -> parts.stream().anyMatch(part -> isPlain(part, name)))
        .findAny();
  }

  private static boolean isPlain(Class<?> type, String name) {
    return type.getClassLoader() == null
        && type.getTypeParameters().length == 0
        && type.getSimpleName().equals(name)
        && describe(type).equals(name);
  }

  /** The classes of a value and of all its parts. */
  private static Set<Class<?>> classesIn(Type type) {
    var open = new ArrayList<>(List.of(type));
    var seen = new HashSet<Class<?>>();
    while (!open.isEmpty()) {
      Type next = open.removeLast();
      if (next instanceof ParameterizedType generic) {
        open.add(generic.getRawType());
        open.addAll(List.of(generic.getActualTypeArguments()));
      } else if (next instanceof Class<?> plain && seen.add(plain)) {
        if (plain.isArray()) {
          open.add(plain.getComponentType());
        } else if (plain.isRecord()) {
          for (RecordComponent field : plain.getRecordComponents()) {
            open.add(field.getGenericType());
          }
        } else if (plain.isSealed()) {
          open.addAll(List.of(plain.getPermittedSubclasses()));
        }
      }
    }
    return seen;
  }

  static OptionalInt fieldNamed(Class<?> record, String name) {
    RecordComponent[] fields = record.getRecordComponents();
    for (int i = 0; i < fields.length; i++) {
      if (fields[i].getName().equals(name)) {
        return OptionalInt.of(i);
      }
    }
    return OptionalInt.empty();
  }

  /** The field that a method reference reads, if it is one to an accessor of this record. */
  static OptionalInt fieldOf(Class<?> record, Field<?, ?> accessor) {
    return Accessors.describe(accessor)
        .filter(lambda ->
            lambda.getCapturedArgCount() == 0
                && lambda.getImplMethodSignature().startsWith("()")
                && lambda.getImplClass().equals(record.getName().replace('.', '/')))
        .map(lambda -> fieldNamed(record, lambda.getImplMethodName()))
        .orElse(OptionalInt.empty());
  }

  @SuppressWarnings("unchecked") // long.class is a Class<Long> already.
  static <K> Class<K> boxed(Class<K> type) {
    return (Class<K>) MethodType.methodType(type).wrap().returnType();
  }
}
