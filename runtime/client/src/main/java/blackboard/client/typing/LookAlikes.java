package blackboard.client.typing;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.program.Layout;
import blackboard.wire.codec.Codec;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns values of the caller's classes into those of the downloaded program, and back. */
public final class LookAlikes {
  private LookAlikes() {}

  /** A value as the program's type: a smaller integer is widened, a look-alike record copied. */
  public static Object convert(Object value, Type wanted, String what) {
    if (wanted instanceof ParameterizedType generic) return convertParts(value, generic, what);
    if (!(wanted instanceof Class<?> plain)) return value;
    Class<?> boxed = MethodType.methodType(plain).wrap().returnType();
    if (boxed.isInstance(value)) return value;
    if (boxed == Long.class && value instanceof Integer small) return small.longValue();
    Class<?> given =
        value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass();
    Optional<Class<?>> asCase = caseNamed(plain, given.getSimpleName());
    if (asCase.isPresent()) return convert(value, asCase.get(), what);
    if (plain.isArray()
        && value instanceof Object[] items
        && !plain.getComponentType().isPrimitive()) {
      var copy = (Object[]) Array.newInstance(plain.getComponentType(), items.length);
      Arrays.setAll(copy, i -> convertPart(items[i], plain.getComponentType(), what));
      return copy;
    }
    if (given.getSimpleName().equals(plain.getSimpleName())) {
      if (value instanceof Enum<?> constant && plain.isEnum()) return named(plain, constant, what);
      if (Layout.areAlike(given, plain)) {
        return Codec.ofType(plain)
            .decode(exactly(what, () -> Codec.ofType(given).encodeExactly(value)));
      }
      throw new Refused(
          Reason.INVALID,
          "%s is a %s, but your copy of that class differs from the program's"
              .formatted(what, plain.getSimpleName()));
    }
    throw new Refused(
        Reason.INVALID,
        "%s is a %s, not a %s".formatted(what, plain.getSimpleName(), given.getSimpleName()));
  }

  /** Refuses a value that cannot be encoded as it is. */
  static <T> T exactly(String what, Supplier<T> encoding) {
    try {
      return encoding.get();
    } catch (IllegalArgumentException e) {
      throw new Refused(Reason.INVALID, what + ": " + e.getMessage());
    }
  }

  private static Object convertParts(Object value, ParameterizedType wanted, String what) {
    var raw = (Class<?>) wanted.getRawType();
    Type[] parts = wanted.getActualTypeArguments();
    return switch (convert(value, raw, what)) {
      case Optional<?> optional -> optional.map(part -> convertPart(part, parts[0], what));
      case Collection<?> all -> {
        List<Object> items = all.stream().map(item -> convertPart(item, parts[0], what)).toList();
        yield raw == Set.class ? new LinkedHashSet<>(items) : items;
      }
      case Map<?, ?> map -> {
        var copy = new LinkedHashMap<Object, Object>();
        map.forEach((key, item) ->
            copy.put(convertPart(key, parts[0], what), convertPart(item, parts[1], what)));
        yield copy;
      }
      case Object other -> other;
    };
  }

  private static Object convertPart(@Nullable Object part, Type wanted, String whole) {
    if (part == null) throw new Refused(Reason.INVALID, whole + " holds a null");
    return convert(part, wanted, "a part of " + whole);
  }

  /** The case of a sealed interface, at any depth, that has this simple name. */
  private static Optional<Class<?>> caseNamed(Class<?> type, String name) {
    if (!type.isInterface() || !type.isSealed()) return Optional.empty();
    return Arrays.stream(type.getPermittedSubclasses())
        .<Class<?>>flatMap(each ->
            each.getSimpleName().equals(name) ? Stream.of(each) : caseNamed(each, name).stream())
        .findFirst();
  }

  private static Object named(Class<?> wanted, Enum<?> constant, String what) {
    return Arrays.stream((Enum<?>[]) wanted.getEnumConstants())
        .filter(other -> other.name().equals(constant.name()))
        .findAny()
        .orElseThrow(() ->
            new Refused(
                Reason.INVALID,
                "%s is %s, which only one of the copies of %s has"
                    .formatted(what, constant.name(), wanted.getSimpleName())));
  }
}
