package blackboard.node;

import blackboard.api.Program;
import blackboard.program.Schema;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares an instance of a program with the one that a node would make. Only a program's classes
 * are deployed, so a node knows nothing of a constructor's arguments or of later changes.
 */
final class ProgramState {
  private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());

  /** Whether a value that cannot be looked into may have come from the caller. */
  private final boolean mayBeGiven;

  private ProgramState(Class<?> program) {
    mayBeGiven =
        program.getDeclaredConstructors().length > 1
            || fieldsOf(program).stream().anyMatch(it -> !Modifier.isFinal(it.getModifiers()));
  }

  /** A field in which an instance differs. One that no node could make is left to the deploy. */
  static Optional<String> difference(Program given) {
    Class<? extends Program> type = given.getClass();
    if (fieldsOf(type).isEmpty()) return Optional.empty();
    Program fresh;
    try {
      var constructor = type.getDeclaredConstructor();
      constructor.setAccessible(true);
      fresh = constructor.newInstance();
    } catch (ReflectiveOperationException _) {
      return Optional.empty();
    }
    Optional<String> field = new ProgramState(type).differingField(given, fresh);
    if (field.isEmpty()) return field;
    // An instance that has been deployed before holds what its define has stored.
    var _ = Schema.of(fresh, null);
    return new ProgramState(type).differingField(given, fresh).flatMap(_ -> field);
  }

  private Optional<String> differingField(Object given, Object fresh) {
    return fieldsOf(given.getClass()).stream()
        .filter(field -> !areAlike(valueOf(field, given), valueOf(field, fresh)))
        .map(Field::getName)
        .findFirst();
  }

  private boolean areAlike(@Nullable Object given, @Nullable Object fresh) {
    if (Objects.deepEquals(given, fresh)) return true;
    if (given == null || fresh == null || given.getClass() != fresh.getClass()) return false;
    if (!seen.add(given) || given.getClass().getPackageName().equals(Schema.class.getPackageName()))
      return true;
    Optional<List<?>> parts = partsOf(given);
    if (parts.isPresent()) {
      List<?> others = partsOf(fresh).orElseThrow();
      return parts.get().size() == others.size()
          && IntStream.range(0, others.size())
              .allMatch(i -> areAlike(parts.get().get(i), others.get(i)));
    }
    if (given.getClass().isArray()) return false;
    if (fieldsOf(given.getClass()).stream().allMatch(Field::trySetAccessible)) {
      return differingField(given, fresh).isEmpty();
    }
    return !mayBeGiven || given.toString().equals(fresh.toString());
  }

  private static Optional<List<?>> partsOf(Object value) {
    return Optional.ofNullable(
        switch (value) {
          case Object[] array -> Arrays.asList(array);
          case Collection<?> all -> new ArrayList<>(all);
          case Map<?, ?> map -> new ArrayList<>(map.entrySet());
          case Map.Entry<?, ?> entry -> Arrays.asList(entry.getKey(), entry.getValue());
          case Optional<?> optional -> optional.stream().toList();
          default -> null;
        });
  }

  private static List<Field> fieldsOf(Class<?> type) {
    return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
        .flatMap(each -> Stream.of(each.getDeclaredFields()))
        .filter(field -> !Modifier.isStatic(field.getModifiers()))
        .toList();
  }

  private static @Nullable Object valueOf(Field field, Object owner) {
    try {
      field.setAccessible(true);
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot read " + field, e);
    }
  }
}
