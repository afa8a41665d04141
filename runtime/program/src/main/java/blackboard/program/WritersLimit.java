package blackboard.program;

import blackboard.api.OpenToWriters;
import blackboard.api.Program;
import blackboard.program.error.ProgramException;
import java.lang.reflect.Field;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a program's {@link OpenToWriters} leaves to the role {@code write}.
 *
 * @param closed the program's other records, some of which may share a name with an open one
 * @param openNames for a client that writes records of its own in place of the program's
 */
public record WritersLimit(Set<Class<?>> closed, Set<String> openNames) {
  /** Fields are read directly, since an accessor may be the program's own code. */
  private record Anatomy(boolean isCase, List<Field> references) {}

  private static final ClassValue<Anatomy> ANATOMIES =
      new ClassValue<>() {
        @Override
        protected Anatomy computeValue(Class<?> record) {
          List<Field> references =
              Stream.of(record.getDeclaredFields())
                  .filter(
                      it -> !Modifier.isStatic(it.getModifiers()) && !it.getType().isPrimitive())
                  .toList();
          references.forEach(field -> field.setAccessible(true));
          return new Anatomy(
              Stream.of(record.getInterfaces()).anyMatch(Class::isSealed), references);
        }
      };

  static Optional<WritersLimit> of(Program program, List<TupleType> types) {
    try {
      return Optional.ofNullable(program.getClass().getAnnotation(OpenToWriters.class))
          .map(it -> opening(List.of(it.value()), types));
    } catch (TypeNotPresentException e) {
      throw new ProgramException(
          "@OpenToWriters names %s, which the program does not use".formatted(e.typeName()), e);
    }
  }

  private static WritersLimit opening(List<Class<?>> open, List<TupleType> types) {
    Set<Class<?>> closed = new HashSet<>();
    types.forEach(type -> addClassesIn(type.recordClass(), closed));
    open.forEach(closed::remove);
    return new WritersLimit(
        closed, open.stream().map(Class::getSimpleName).collect(Collectors.toSet()));
  }

  private static void addClassesIn(Type type, Set<Class<?>> found) {
    Stream<? extends Type> parts =
        switch (type) {
          case ParameterizedType many -> Stream.of(many.getActualTypeArguments());
          case GenericArrayType array -> Stream.of(array.getGenericComponentType());
          case Class<?> one when !found.add(one) -> Stream.empty();
          case Class<?> one when one.isArray() -> Stream.of(one.componentType());
          case Class<?> one when one.isSealed() -> Stream.of(one.getPermittedSubclasses());
          case Class<?> one when one.isRecord() ->
              Stream.of(one.getRecordComponents()).map(RecordComponent::getGenericType);
          default -> Stream.empty();
        };
    parts.forEach(part -> addClassesIn(part, found));
  }

  private boolean isOpen(Class<?> record) {
    return !closed.contains(record) && openNames.contains(record.getSimpleName());
  }

  public boolean opens(TupleType type) {
    return isOpen(type.recordClass());
  }

  public boolean allowsWriteOf(Object tuple) {
    return isOpen(tuple.getClass())
        && hasOnlyOpenCases(tuple)
        && (!(tuple instanceof OpenToWriters.Partly it) || it.isOpenToWriters());
  }

  private boolean hasOnlyOpenCases(@Nullable Object value) {
    return switch (value) {
      case Record record -> {
        Anatomy anatomy = ANATOMIES.get(record.getClass());
        yield (!anatomy.isCase || isOpen(record.getClass()))
            && anatomy.references.stream().allMatch(it -> hasOnlyOpenCases(read(it, record)));
      }
      case Collection<?> many -> many.stream().allMatch(this::hasOnlyOpenCases);
      case Object[] many -> hasOnlyOpenCases(Arrays.asList(many));
      case Map<?, ?> map -> hasOnlyOpenCases(map.keySet()) && hasOnlyOpenCases(map.values());
      case Optional<?> maybe -> hasOnlyOpenCases(maybe.orElse(null));
      case null, default -> true;
    };
  }

  private static @Nullable Object read(Field field, Record record) {
    try {
      return field.get(record);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(field + " was made accessible", e);
    }
  }
}
