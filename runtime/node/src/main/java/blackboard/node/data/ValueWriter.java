package blackboard.node.data;

import blackboard.wire.codec.RecordShape;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Writes records, and what holds them, as {@link ValueReader} reads them. */
record ValueWriter(JsonGenerator out) {
  /** Wraps an empty optional inside a present one, which would otherwise be null as well. */
  static final String PRESENT = "@present";

  /** Which values say which case of a sealed interface they are. */
  enum Naming {
    NONE,

    /** Where no type is declared. An enum's constant is clear enough by itself. */
    RECORDS,
    ALL
  }

  void write(@Nullable Object value, Naming naming) {
    switch (value) {
      case null -> out.writeNull();
      case String text -> out.writeString(text);
      case Long number -> out.writeNumber(number);
      case TupleJson.Answer(Object answer) -> write(answer, Naming.RECORDS);
      case Record record -> record(record, naming);
      case Enum<?> constant -> constant(constant, naming);
      case Optional<?> optional -> optional(optional.orElse(null), naming);
      case Object[] array -> write(Arrays.asList(array), naming);
      case Collection<?> elements -> {
        out.writeStartArray();
        for (Object element : elements) write(element, naming);
        out.writeEndArray();
      }
      case Map<?, ?> map -> {
        out.writeStartObject();
        for (Map.Entry<?, ?> entry : map.entrySet()) {
          Object key = entry.getKey();
          out.writeName(key instanceof Enum<?> constant ? constant.name() : String.valueOf(key));
          write(entry.getValue(), naming);
        }
        out.writeEndObject();
      }
      default -> out.writePOJO(value);
    }
  }

  private void record(Record record, Naming naming) {
    out.writeStartObject();
    if (naming != Naming.NONE) {
      Cases.name(record.getClass())
          .ifPresent(name -> out.writeStringProperty(Cases.PROPERTY, name));
    }
    RecordShape shape = RecordShape.of(record.getClass());
    for (int i = 0; i < shape.names().size(); i++) {
      String name = shape.names().get(i);
      out.writeName(name);
      write(
          shape.get(record, i, why -> new JsonMistake(why).inField(name)),
          naming(shape.types().get(i), naming));
    }
    out.writeEndObject();
  }

  /** By the type that a field holds at its innermost. */
  private static Naming naming(Type declared, Naming outside) {
    if (declared instanceof ParameterizedType generic && isContainer(ValueReader.raw(generic))) {
      Type[] arguments = generic.getActualTypeArguments();
      return naming(arguments[arguments.length - 1], outside);
    }
    Class<?> raw = ValueReader.raw(declared);
    if (raw.isArray()) return naming(raw.getComponentType(), outside);
    if (raw.isInterface() && raw.isSealed()) return Naming.ALL;
    return raw.isRecord() || outside == Naming.NONE ? Naming.NONE : Naming.RECORDS;
  }

  private static boolean isContainer(Class<?> type) {
    return type.getPackageName().equals("java.util");
  }

  private void constant(Enum<?> constant, Naming naming) {
    if (naming == Naming.ALL) {
      String[] pair = {Cases.name(constant.getDeclaringClass()).orElseThrow(), constant.name()};
      out.writeArray(pair, 0, pair.length);
    } else {
      out.writeString(constant.name());
    }
  }

  private void optional(@Nullable Object content, Naming naming) {
    if (isHollow(content)) {
      out.writeStartObject().writeName(PRESENT);
      write(content, naming);
      out.writeEndObject();
    } else {
      write(content, naming);
    }
  }

  private static boolean isHollow(@Nullable Object value) {
    return switch (value) {
      case Optional<?> optional -> optional.isEmpty() || isHollow(optional.get());
      case OptionalInt optional -> optional.isEmpty();
      case OptionalLong optional -> optional.isEmpty();
      case null, default -> false;
    };
  }
}
