package architecture;

import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Since;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A release's list of encoded types, to be compared with today's classes. Types may move and be
 * renamed, since no name is stored. Fields, cases and constants must keep their names, because two
 * of one shape could otherwise change places unnoticed.
 */
final class ReleasedShapes {
  private static final Pattern NAME = Pattern.compile("[\\w.]+");
  private static final Pattern COMMA_BETWEEN_FIELDS = Pattern.compile(", (?![^<]*>)");

  /** A record's fields, each as a type and a name; or else the names of cases or constants. */
  private record Shape(boolean isRecord, List<String> parts) {}

  private final Map<String, Shape> shapes = new LinkedHashMap<>();
  private final int level;

  ReleasedShapes(int level, List<String> lines) {
    this.level = level;
    for (String line : lines) {
      String[] halves = line.split("\\(| = ", 2);
      boolean isRecord = line.endsWith(")");
      Stream<String> parts =
          isRecord
              ? COMMA_BETWEEN_FIELDS.splitAsStream(halves[1].replace(")", ""))
              : Stream.of(halves[1].split(" \\| "));
      shapes.put(halves[0], new Shape(isRecord, parts.filter(it -> !it.isEmpty()).toList()));
    }
  }

  /** Says what would not be read as the release wrote it, and what is new without being marked. */
  List<String> differencesFrom(Collection<Class<?>> encoded) {
    List<String> differences = new ArrayList<>();
    Set<String> kept = new HashSet<>();
    for (Class<?> type : encoded) {
      if (!isJdks(type) && !isLater(type, level)) {
        Comparison closest = closestTo(type);
        differences.addAll(closest.differences);
        closest.seen.forEach(pair -> kept.add(pair.getKey()));
      }
    }
    shapes.forEach((name, shape) -> {
      boolean isGrouping = !shape.isRecord() && kept.containsAll(casesOf(name));
      if (!kept.contains(name) && !isGrouping && differences.isEmpty()) {
        differences.add(name + " is no longer encoded");
      }
    });
    return differences.stream().distinct().toList();
  }

  /** Compares a class with the released types of its name or, if it has none, with all. */
  private Comparison closestTo(Class<?> type) {
    String end = type.getCanonicalName().substring(type.getPackageName().length());
    List<String> namesakes = shapes.keySet().stream().filter(it -> it.endsWith(end)).toList();
    var first = new Comparison();
    first.differences.add(type.getName() + " is new or changed, and is not marked as later");
    for (String name : namesakes.isEmpty() ? shapes.keySet() : namesakes) {
      var comparison = new Comparison();
      comparison.compare(name, type);
      if (comparison.differences.isEmpty() || namesakes.size() == 1) {
        return comparison;
      }
    }
    return first;
  }

  /** The cases as the codec numbers them: those of inner sealed types stand in their place. */
  private List<String> casesOf(String name) {
    Shape shape = shapes.get(name);
    return shape.isRecord() || !shapes.containsKey(shape.parts().getFirst())
        ? List.of(name)
        : shape.parts().stream().flatMap(it -> casesOf(it).stream()).distinct().toList();
  }

  /** The codec leaves marked fields out only at a record's end. */
  static RecordComponent[] releasedFields(Class<?> record, int level) {
    RecordComponent[] fields = record.getRecordComponents();
    int count = fields.length;
    while (count > 0 && isLater(fields[count - 1], level)) {
      count--;
    }
    return Arrays.copyOf(fields, count);
  }

  private static boolean isLater(AnnotatedElement form, int level) {
    Since since = form.getAnnotation(Since.class);
    return since != null && since.value() > level;
  }

  private static boolean isJdks(Class<?> type) {
    return type.getPackageName().startsWith("java.");
  }

  private final class Comparison {
    final List<String> differences = new ArrayList<>();
    final Set<Map.Entry<String, Class<?>>> seen = new HashSet<>();

    void compare(String name, Class<?> type) {
      if (!seen.add(Map.entry(name, type))) {
        return;
      }
      Shape shape = shapes.get(name);
      if (shape.isRecord() != type.isRecord()) {
        differences.add(name + " is now another kind of type, " + type.getName());
      } else if (type.isRecord()) {
        compareFields(name, shape.parts(), releasedFields(type, level));
      } else if (type.isEnum()) {
        compareConstants(name, shape.parts(), type);
      } else {
        compareCases(name, casesOf(name), Codec.casesOf(type));
      }
    }

    private void compareFields(String name, List<String> released, RecordComponent[] fields) {
      List<Class<?>> inner = new ArrayList<>();
      List<String> now =
          Arrays.stream(fields)
              .map(it -> outline(it.getGenericType(), inner) + " " + it.getName())
              .toList();
      List<String> was =
          released.stream().map(it -> NAME.matcher(it).replaceAll(this::withoutName)).toList();
      if (!now.equals(was)) {
        differences.add("%s had the fields %s, and has %s".formatted(name, was, now));
        return;
      }
      NAME.matcher(released.toString())
          .results()
          .map(MatchResult::group)
          .filter(shapes::containsKey)
          .forEachOrdered(part -> compare(part, inner.removeFirst()));
    }

    private String withoutName(MatchResult word) {
      return shapes.containsKey(word.group()) ? "?" : word.group();
    }

    /** Writes a type with a question mark for each of the product's classes, and collects those. */
    private static String outline(Type type, List<Class<?>> inner) {
      if (type instanceof ParameterizedType generic) {
        List<String> arguments =
            Arrays.stream(generic.getActualTypeArguments()).map(it -> outline(it, inner)).toList();
        return outline(generic.getRawType(), inner) + "<" + String.join(", ", arguments) + ">";
      }
      var plain = (Class<?>) type;
      if (plain.isArray()) {
        return outline(plain.getComponentType(), inner) + "[]";
      } else if (isJdks(plain)) {
        return plain.getSimpleName();
      }
      inner.add(plain);
      return "?";
    }

    private void compareConstants(String name, List<String> released, Class<?> type) {
      List<String> now =
          Arrays.stream(type.getDeclaredFields())
              .filter(Field::isEnumConstant)
              .map(it -> isLater(it, level) ? "" : it.getName())
              .toList();
      // Splitting drops the empty names of marked constants, but only from the end.
      if (!List.of(String.join(" ", now).split(" ", 0)).equals(released)) {
        differences.add(
            "%s had %s, and only marked constants may follow".formatted(name, released));
      }
    }

    private void compareCases(String name, List<String> released, List<Class<?>> cases) {
      List<String> was = released.stream().map(it -> it.replaceFirst(".*\\.", "")).toList();
      List<String> now =
          cases.stream().filter(it -> !isLater(it, level)).map(Class::getSimpleName).toList();
      if (!now.equals(was)) {
        differences.add("%s had the cases %s, and has the unmarked %s".formatted(name, was, now));
        return;
      }
      for (int i = 0; i < released.size(); i++) {
        compare(released.get(i), cases.get(i));
      }
    }
  }
}
