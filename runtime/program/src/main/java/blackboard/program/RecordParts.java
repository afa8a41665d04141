package blackboard.program;

import blackboard.wire.codec.Codec;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Takes a program's records apart. It runs their accessors, and so may throw anything. */
public final class RecordParts {
  /** A field's value, or a whole record. */
  public record Part(Type type, Object value) {
    /** Equal for equal values, also of arrays, and whichever program stored them. */
    public ByteBuffer content() {
      return ByteBuffer.wrap(Codec.ofType(type).encodeToCompare(value));
    }

    public boolean isLike(Part other) {
      return content().equals(other.content());
    }
  }

  private static final ClassValue<List<Function<Object, Part>>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Function<Object, Part>> computeValue(Class<?> record) {
          return Arrays.stream(record.getRecordComponents()).map(RecordParts::reader).toList();
        }
      };

  private RecordParts() {}

  private static Function<Object, Part> reader(RecordComponent field) {
    return TupleType.getter(field).andThen(value -> new Part(field.getGenericType(), value));
  }

  public static List<Part> fieldsOf(Object record) {
    return FIELDS.get(record.getClass()).stream().map(field -> field.apply(record)).toList();
  }

  /** The records with one of some simple names, among a value and all that it holds. */
  public static List<Record> recordsIn(Object value, Set<String> names) {
    var found = new ArrayList<Record>();
    collect(value, names, found);
    return found;
  }

  private static void collect(Object value, Set<String> names, List<Record> found) {
    if (value instanceof Record record && names.contains(record.getClass().getSimpleName())) {
      found.add(record);
    }
    Collection<?> parts =
        switch (value) {
          case Record record -> fieldsOf(record).stream().map(Part::value).toList();
          case Collection<?> elements -> elements;
          case Object[] elements -> Arrays.asList(elements);
          case Map<?, ?> map -> map.values();
          case Optional<?> optional -> optional.stream().toList();
          default -> List.of();
        };
    parts.forEach(part -> collect(part, names, found));
  }
}
