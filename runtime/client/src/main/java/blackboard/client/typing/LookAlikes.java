package blackboard.client.typing;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.program.Layout;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Defaults;
import blackboard.wire.codec.RecordShape;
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
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns values of the caller's classes into those of the downloaded program, and back. */
public enum LookAlikes {
  /** For keys and templates, where a default in place of a missing field would change the match. */
  SAME_FIELDS,
  /** Either copy of a record may have further fields, as when a tuple is read. */
  READ,
  /** The same, but a field that the program lacks must hold its default, or it would be ignored. */
  ASKED;

  /** A value as the program's type: a smaller integer is widened, a look-alike record copied. */
  public Object convert(Object value, Type wanted, String what) {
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
      if (this == SAME_FIELDS || !plain.isRecord() || !(value instanceof Record record)) {
        throw differs(plain, what);
      }
      return asOtherRevision(record, plain, what);
    }
    throw new Refused(
        Reason.INVALID,
        "%s is a %s, not a %s".formatted(what, plain.getSimpleName(), given.getSimpleName()));
  }

  private Record asOtherRevision(Record record, Class<?> wanted, String what) {
    RecordShape from = RecordShape.of(record.getClass());
    RecordShape to = RecordShape.of(wanted);
    int shared = Math.min(from.names().size(), to.names().size());
    if (!from.names().subList(0, shared).equals(to.names().subList(0, shared))) {
      throw differs(wanted, what);
    }
    Function<String, RuntimeException> refusal =
        why -> new Refused(Reason.INVALID, what + ": " + why);
    for (int i = shared; this == ASKED && i < from.names().size(); i++) {
      Optional<Object> unset = Defaults.of(from.accessors().get(i).getReturnType());
      if (unset.isEmpty() || !Objects.deepEquals(from.get(record, i, refusal), unset.get())) {
        throw refusal.apply(
            "the program lacks %s.%s".formatted(wanted.getSimpleName(), from.names().get(i)));
      }
    }
    var values = new Object[to.names().size()];
    Arrays.setAll(
        values,
        i ->
            i < shared
                ? convertPart(from.get(record, i, refusal), to.types().get(i), what)
                : Defaults.of(to.accessors().get(i).getReturnType())
                    .orElseThrow(() -> differs(wanted, what)));
    return to.make(values, refusal);
  }

  private static Refused differs(Class<?> type, String what) {
    return new Refused(
        Reason.INVALID,
        "%s is a %s, but your copy of that class differs from the program's"
            .formatted(what, type.getSimpleName()));
  }

  /** Refuses the copy of a set, or of a map's keys, in which two members have become one. */
  static void requireAllMembers(Collection<?> original, Collection<?> copy) {
    if (copy.size() < original.size()) {
      throw new Refused(
          Reason.INVALID, "a set or map holds records that differ only in fields that yours lack");
    }
  }

  /** Refuses a value that cannot be encoded as it is. */
  static <T> T exactly(String what, Supplier<T> encoding) {
    try {
      return encoding.get();
    } catch (IllegalArgumentException e) {
      throw new Refused(Reason.INVALID, what + ": " + e.getMessage());
    }
  }

  private Object convertParts(Object value, ParameterizedType wanted, String what) {
    var raw = (Class<?>) wanted.getRawType();
    Type[] parts = wanted.getActualTypeArguments();
    return switch (convert(value, raw, what)) {
      case Optional<?> optional -> optional.map(part -> convertPart(part, parts[0], what));
      case Collection<?> all -> {
        List<Object> items = all.stream().map(item -> convertPart(item, parts[0], what)).toList();
        Collection<Object> copy = raw == Set.class ? new LinkedHashSet<>(items) : items;
        requireAllMembers(all, copy);
        yield copy;
      }
      case Map<?, ?> map -> {
        var copy = new LinkedHashMap<Object, Object>();
        map.forEach((key, item) ->
            copy.put(convertPart(key, parts[0], what), convertPart(item, parts[1], what)));
        requireAllMembers(map.keySet(), copy.keySet());
        yield copy;
      }
      case Object other -> other;
    };
  }

  private Object convertPart(@Nullable Object part, Type wanted, String whole) {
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
