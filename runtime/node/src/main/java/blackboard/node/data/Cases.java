package blackboard.node.data;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Stream;

/** The names by which JSON tells the cases of a sealed interface apart. */
final class Cases {
  static final String PROPERTY = "@type";

  private static final ClassValue<Optional<String>> NAMES =
      new ClassValue<>() {
        @Override
        protected Optional<String> computeValue(Class<?> type) {
          if (sealedAbove(type).findAny().isEmpty()) return Optional.empty();
          String simple = type.getSimpleName();
          boolean shared =
              sealedAbove(type)
                  .flatMap(Cases::of)
                  .anyMatch(other -> other != type && other.getSimpleName().equals(simple));
          Class<?> outer = type.getEnclosingClass();
          return Optional.of(
              !shared
                  ? simple
                  : outer == null ? type.getName() : outer.getSimpleName() + "." + simple);
        }
      };

  private Cases() {}

  static Stream<Class<?>> of(Class<?> type) {
    return type.isInterface() && type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses()).flatMap(Cases::of).distinct()
        : Stream.of(type);
  }

  /** Its simple name, unless another case has that too. Empty if it is no case. */
  static Optional<String> name(Class<?> type) {
    return NAMES.get(type);
  }

  private static Stream<Class<?>> sealedAbove(Class<?> type) {
    return Arrays.stream(type.getInterfaces())
        .filter(Class::isSealed)
        .flatMap(above -> Stream.concat(Stream.of(above), sealedAbove(above)));
  }
}
