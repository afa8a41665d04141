package blackboard.program;

import blackboard.api.OpenToWriters;
import blackboard.api.Program;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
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
 * @param open by name, since each revision and each client may have classes of its own
 */
public record WritersLimit(Set<String> open) {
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

  static Optional<WritersLimit> of(Program program) {
    try {
      return Optional.ofNullable(program.getClass().getAnnotation(OpenToWriters.class))
          .map(it -> Stream.of(it.value()).map(Class::getSimpleName).collect(Collectors.toSet()))
          .map(WritersLimit::new);
    } catch (TypeNotPresentException e) {
      throw new ProgramException(
          "@OpenToWriters names %s, which the program does not use".formatted(e.typeName()), e);
    }
  }

  public boolean opens(TupleType type) {
    return open.contains(type.recordClass().getSimpleName());
  }

  public boolean allowsWriteOf(Object tuple) {
    return open.contains(tuple.getClass().getSimpleName()) && hasOnlyOpenCases(tuple);
  }

  private boolean hasOnlyOpenCases(@Nullable Object value) {
    return switch (value) {
      case Record record -> {
        Anatomy anatomy = ANATOMIES.get(record.getClass());
        yield (!anatomy.isCase || open.contains(record.getClass().getSimpleName()))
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
