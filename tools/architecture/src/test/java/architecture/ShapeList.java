package architecture;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.joining;

import blackboard.wire.FormatLevel;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Since;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** Describes each type that this build encodes in one line. */
final class ShapeList {
  private final Map<String, String> shapes = new TreeMap<>();
  private final int level;
  private final Function<Class<?>, Stream<Class<?>>> casesOf;

  private ShapeList(FormatLevel level, Function<Class<?>, Stream<Class<?>>> casesOf) {
    this.level = level.number();
    this.casesOf = casesOf;
  }

  /** The list that a release keeps, with all fields, and with cases as the codec numbers them. */
  static Collection<String> forRelease() {
    return new ShapeList(FormatLevel.NEWEST, type -> Codec.casesOf(type).stream()).lines();
  }

  /**
   * The lists up to level 4 name inner sealed types, and lack the fields that records grew later.
   */
  static Collection<String> nested() {
    return new ShapeList(FormatLevel.UNNAMED, ShapeList::directCases).lines();
  }

  private static Stream<Class<?>> directCases(Class<?> sealed) {
    return Arrays.stream(sealed.getPermittedSubclasses())
        .sorted(
            comparingInt(it ->
                it.isAnnotationPresent(Since.class) ? it.getAnnotation(Since.class).value() : 0));
  }

  private Collection<String> lines() {
    FormatsTest.encodedTypes().forEach(this::describe);
    return shapes.values();
  }

  /** Gives a type's name, and notes its shape and those of its parts. */
  private String describe(Type type) {
    if (type instanceof ParameterizedType generic) {
      return Arrays.stream(generic.getActualTypeArguments())
          .map(this::describe)
          .collect(joining(", ", describe(generic.getRawType()) + "<", ">"));
    }
    var plain = (Class<?>) type;
    if (plain.isArray()) {
      return describe(plain.getComponentType()) + "[]";
    } else if (plain.getPackageName().startsWith("java.")) {
      return plain.getSimpleName();
    }
    String name = plain.getCanonicalName().replaceFirst("^blackboard\\.", "");
    if (shapes.putIfAbsent(name, "") == null) {
      shapes.put(name, name + parts(plain));
    }
    return name;
  }

  private String parts(Class<?> type) {
    if (type.isRecord()) {
      return Arrays.stream(ReleasedShapes.releasedFields(type, level))
          .map(field -> describe(field.getGenericType()) + " " + field.getName())
          .collect(joining(", ", "(", ")"));
    }
    Stream<String> cases =
        type.isEnum()
            ? Arrays.stream(type.getEnumConstants()).map(it -> ((Enum<?>) it).name())
            : casesOf.apply(type).map(this::describe);
    return cases.collect(joining(" | ", " = ", ""));
  }
}
