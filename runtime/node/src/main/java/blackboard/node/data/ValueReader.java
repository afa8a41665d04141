package blackboard.node.data;

import blackboard.client.transport.ReplyRoom;
import blackboard.client.typing.Prefix;
import blackboard.program.StoredFields;
import blackboard.program.TupleType;
import blackboard.wire.codec.Defaults;
import blackboard.wire.codec.ObjectSizes;
import blackboard.wire.codec.RecordShape;
import java.io.StringWriter;
import java.lang.reflect.Array;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads the types that a tuple may hold, each in the one shape that the manual gives it. The
 * library's binding has many more, and guesses between them. Each method begins at its value's
 * first token, and ends at the last.
 *
 * @param meter is told of the memory that the values take, and may throw
 */
record ValueReader(JsonMapper mapper, JsonParser in, LongConsumer meter, Nested nested) {
  private static final Set<Class<?>> OPTIONALS =
      Set.of(Optional.class, OptionalInt.class, OptionalLong.class);

  /** Follows the fields that upgrades have added to the records inside one tuple. */
  static final class Nested {
    /** Those within the tuple's field that is being read, with their stored places. */
    Map<String, Integer> places = Map.of();

    int lastGivenPlace = -1;

    /** The names of added fields that are left out, by their stored places. */
    final NavigableMap<Integer, String> leftOut = new TreeMap<>();

    /** Notes which of a record's added fields are given, and returns how many it began with. */
    int note(Class<?> type, RecordShape shape, Object[] values) {
      int first = values.length;
      for (; first > 0 && !places.isEmpty(); first--) {
        String name = type.getSimpleName() + "." + shape.names().get(first - 1);
        Integer place = places.get(name);
        if (place == null) break;
        if (values[first - 1] == null) leftOut.put(place, name);
        else lastGivenPlace = Math.max(lastGivenPlace, place);
      }
      return first;
    }
  }

  ValueReader(JsonMapper mapper, JsonParser in, LongConsumer meter) {
    this(mapper, in, meter, new Nested());
  }

  /**
   * Fields from {@code required} on were added by an upgrade, and may be left out. So may those
   * that nested records have gained.
   */
  Record tuple(TupleType type, int required, IntPredicate canSkip) {
    meter.accept(ObjectSizes.of(type.recordClass()) + ReplyRoom.TUPLE_BYTES);
    RecordShape shape = RecordShape.of(type.recordClass());
    Object[] values = fields(shape, false, field -> nested.places = type.nestedPlaces(field));
    int known = values.length;
    while (known > required && values[known - 1] == null) known--;
    StoredFields stored = type.storedFields();
    for (int field = required; field < values.length; field++) {
      if (values[field] == null) {
        nested.leftOut.put(stored.placesOf(field).getFirst(), shape.names().get(field));
      }
    }
    Record tuple = make(shape, values, required);
    int end =
        stored.count() == values.length || known == 0
            ? known
            : Math.max(stored.placesOf(known - 1).getFirst(), nested.lastGivenPlace) + 1;
    Set<Integer> gaps = type.isBag() && type.merge() == null ? Set.of() : gapsBefore(end, canSkip);
    return end == stored.count() && gaps.isEmpty() ? tuple : new Prefix(tuple, end, gaps);
  }

  /** Where a tuple's bytes cannot skip a field, its default would be stored. */
  private Set<Integer> gapsBefore(int end, IntPredicate canSkip) {
    for (Map.Entry<Integer, String> gap : nested.leftOut.headMap(end).reversed().entrySet()) {
      if (canSkip.test(gap.getKey())) continue;
      throw new JsonMistake(
              "it is missing, and its stored value would be lost; give it too, or leave out all the"
                  + " fields that were added with it or after it")
          .inField(gap.getValue());
    }
    return Set.copyOf(nested.leftOut.headMap(end).keySet());
  }

  Object value(Type type) {
    Class<?> raw = raw(type);
    if (in.hasToken(JsonToken.VALUE_NULL)) {
      if (!OPTIONALS.contains(raw)) throw new JsonMistake("it cannot be null");
      return Defaults.of(raw).orElseThrow();
    }
    meter.accept(ObjectSizes.of(raw));
    Scalar scalar = Scalar.of(raw);
    if (scalar != null) return scalar.read(in.currentToken(), in.getString());
    if (raw == OptionalInt.class) return OptionalInt.of((Integer) value(int.class));
    if (raw == OptionalLong.class) return OptionalLong.of((Long) value(long.class));
    if (raw == Optional.class) return Optional.of(content(argument(type, 0)));
    if (raw == List.class) return list(argument(type, 0), ObjectSizes.ELEMENT);
    if (raw == Set.class) return new LinkedHashSet<>(list(argument(type, 0), ObjectSizes.ENTRY));
    if (raw == Map.class) return map(raw(argument(type, 0)), argument(type, 1));
    if (raw.isArray()) return array(raw.getComponentType());
    if (raw.isRecord()) return record(raw, false);
    if (raw.isSealed()) return oneCase(raw);
    throw new JsonMistake(type.getTypeName() + " cannot be read from JSON");
  }

  private Record record(Class<?> type, boolean named) {
    if (!named) expect(JsonToken.START_OBJECT, "an object");
    RecordShape shape = RecordShape.of(type);
    Object[] values = fields(shape, named, _ -> {});
    return make(shape, values, nested.note(type, shape, values));
  }

  /** The rest of an object, with null for each field that is left out. */
  private Object[] fields(RecordShape shape, boolean named, IntConsumer beforeField) {
    Object[] values = new Object[shape.names().size()];
    properties(name -> {
      int field = shape.names().indexOf(name);
      if (field >= 0) {
        beforeField.accept(field);
        values[field] = value(shape.types().get(field));
      } else if (!named || !name.equals(Cases.PROPERTY)) {
        throw new JsonMistake("there is no such field; the fields are " + shape.names());
      }
    });
    return values;
  }

  private static Record make(RecordShape shape, Object[] values, int required) {
    for (int i = 0; i < values.length; i++) {
      if (values[i] != null) continue;
      Class<?> type = raw(shape.types().get(i));
      String name = shape.names().get(i);
      boolean needed = i < required && !OPTIONALS.contains(type);
      values[i] =
          Defaults.of(type)
              .filter(_ -> !needed)
              .orElseThrow(() -> new JsonMistake("it is missing").inField(name));
    }
    return shape.make(values, JsonMistake::new);
  }

  private void properties(Consumer<String> each) {
    for (String name = in.nextName(); name != null; name = in.nextName()) {
      in.nextToken();
      try {
        each.accept(name);
      } catch (JsonMistake e) {
        throw e.inField(name);
      }
    }
  }

  private List<Object> list(Type element, int bytesEach) {
    expect(JsonToken.START_ARRAY, "an array");
    List<Object> list = new ArrayList<>();
    try {
      while (in.nextToken() != JsonToken.END_ARRAY) {
        meter.accept(bytesEach);
        list.add(value(element));
      }
    } catch (JsonMistake e) {
      throw e.atIndex(list.size());
    }
    return list;
  }

  /** It boxes no more than one element at a time, as an array may have millions. */
  private Object array(Class<?> element) {
    if (in.hasToken(JsonToken.VALUE_STRING)) {
      if (element == byte.class) return in.getBinaryValue();
      if (element == char.class) return in.getString().toCharArray();
    }
    expect(JsonToken.START_ARRAY, "an array");
    Object array = Array.newInstance(element, 8);
    int count = 0;
    try {
      for (; in.nextToken() != JsonToken.END_ARRAY; count++) {
        if (count == Array.getLength(array)) {
          meter.accept(
              2L
                  * count
                  * (element == long.class || element == double.class
                      ? Long.BYTES
                      : Integer.BYTES));
          array = resized(array, count, 2 * count);
        }
        Array.set(array, count, value(element));
      }
    } catch (JsonMistake e) {
      throw e.atIndex(count);
    }
    return resized(array, count, count);
  }

  private static Object resized(Object array, int used, int length) {
    Object other = Array.newInstance(array.getClass().getComponentType(), length);
    System.arraycopy(array, 0, other, 0, used);
    return other;
  }

  private Map<Object, Object> map(Class<?> keyType, Type valueType) {
    expect(JsonToken.START_OBJECT, "an object");
    Scalar keys = Objects.requireNonNull(Scalar.of(keyType));
    Map<Object, Object> map = new LinkedHashMap<>();
    properties(name -> {
      meter.accept(ObjectSizes.ENTRY);
      // Two names, such as "1" and "01", can spell one key.
      if (map.put(keys.readKey(name), value(valueType)) != null) {
        throw new JsonMistake("the map has this key twice");
      }
    });
    return map;
  }

  private Object oneCase(Class<?> sealed) {
    if (in.hasToken(JsonToken.START_ARRAY)) {
      in.nextToken();
      Class<?> type = caseNamed(sealed, String.valueOf(in.getString()));
      if (!type.isEnum()) throw new JsonMistake("it must be an object");
      in.nextToken();
      Object constant = value(type);
      in.nextToken();
      expect(JsonToken.END_ARRAY, "an enum's name and one of its constants");
      return constant;
    }
    expect(JsonToken.START_OBJECT, "an object with \"" + Cases.PROPERTY + "\"");
    if (Cases.PROPERTY.equals(in.nextName())) {
      return recordNamed(sealed, Objects.requireNonNullElse(in.nextStringValue(), ""));
    }
    String object = restOfObject();
    try (JsonParser again = reopen(object)) {
      String name = mapper.readTree(object).path(Cases.PROPERTY).asString("");
      return new ValueReader(mapper, again, meter, nested).recordNamed(sealed, name);
    }
  }

  private Record recordNamed(Class<?> sealed, String name) {
    Class<?> type = caseNamed(sealed, name);
    if (type.isEnum()) throw new JsonMistake("an enum's constant is [\"Enum\", \"NAME\"]");
    meter.accept(ObjectSizes.of(type));
    return record(type, true);
  }

  private static Class<?> caseNamed(Class<?> sealed, String name) {
    return Cases.of(sealed)
        .filter(type -> Cases.name(type).orElseThrow().equals(name))
        .findAny()
        .orElseThrow(() ->
            new JsonMistake(
                "its \"%s\" must be one of %s"
                    .formatted(
                        Cases.PROPERTY,
                        Cases.of(sealed).flatMap(type -> Cases.name(type).stream()).toList())));
  }

  /** What an optional holds. If that is optional too, it may be wrapped, since null is taken. */
  private Object content(Type type) {
    if (!OPTIONALS.contains(raw(type)) || !in.hasToken(JsonToken.START_OBJECT)) return value(type);
    in.nextToken();
    String object = restOfObject();
    try (JsonParser again = reopen(object)) {
      if (mapper.readTree(object).propertyNames().stream()
          .toList()
          .equals(List.of(ValueWriter.PRESENT))) {
        again.nextToken();
        again.nextToken();
      }
      return new ValueReader(mapper, again, meter, nested).value(type);
    }
  }

  /** From an object's first name on, as text to look ahead in. A tree would round its numbers. */
  private String restOfObject() {
    var text = new StringWriter();
    try (JsonGenerator out = mapper.createGenerator(text)) {
      out.writeStartObject();
      for (int depth = 1; ; in.nextToken()) {
        JsonToken token = in.currentToken();
        if (token.isNumeric()) out.writeNumber(in.getString());
        else out.copyCurrentEvent(in);
        depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
        if (depth == 0) break;
      }
    }
    return text.toString();
  }

  private JsonParser reopen(String text) {
    JsonParser parser = mapper.createParser(text);
    parser.nextToken();
    return parser;
  }

  private void expect(JsonToken token, String what) {
    if (!in.hasToken(token)) throw new JsonMistake("it must be " + what);
  }

  static Class<?> raw(Type type) {
    return type instanceof ParameterizedType generic
        ? (Class<?>) generic.getRawType()
        : type instanceof Class<?> plain ? plain : Object.class;
  }

  private static Type argument(Type type, int index) {
    return ((ParameterizedType) type).getActualTypeArguments()[index];
  }
}
