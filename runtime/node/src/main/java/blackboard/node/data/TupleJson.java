package blackboard.node.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Match;
import blackboard.client.Partial;
import blackboard.program.Budget;
import blackboard.program.QueryDef;
import blackboard.program.TupleType;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Defaults;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.StringWriter;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DatabindException;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.SequenceWriter;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.deser.jdk.StringDeserializer;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.exc.ValueInstantiationException;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.jsontype.NamedType;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.type.LogicalType;

/**
 * One program's records as JSON. Reading is strict, since a guess would be stored for good: only an
 * optional field, or one that an upgrade added, may be left out. A case of a sealed interface is
 * named by {@code "@type"}.
 */
public final class TupleJson {
  /** Kept with the program's class, so that the mapper's caches go when a revision does. */
  private static final ClassValue<JsonMapper> MAPPERS =
      new ClassValue<>() {
        @Override
        protected JsonMapper computeValue(Class<?> program) {
          return strictMapper();
        }
      };

  private static final Set<Class<?>> OPTIONALS =
      Set.of(Optional.class, OptionalInt.class, OptionalLong.class);

  private final AsyncSpace space;
  private final JsonMapper mapper;
  private final Map<TupleType, Function<JsonParser, Record>> readers = new ConcurrentHashMap<>();

  public TupleJson(AsyncSpace space) {
    this.space = space;
    this.mapper = MAPPERS.get(space.schema().program().getClass());
  }

  /**
   * Loads the library's classes, which takes a short command as long as reaching the cluster does.
   */
  static void warmUp() {
    record Sample(long number, String text) {}
    JsonMapper mapper = strictMapper();
    mapper.readValue(mapper.writeValueAsBytes(new Sample(0, "")), Sample.class);
  }

  private static JsonMapper strictMapper() {
    return JsonMapper.builder()
        .annotationIntrospector(new SealedCases())
        .addModule(
            new SimpleModule()
                .addDeserializer(String.class, new WholeText())
                .addKeyDeserializer(String.class, new WholeName()))
        .addModule(ValueJson.strict())
        .withCoercionConfig(
            BigDecimal.class,
            decimal -> decimal.setCoercion(CoercionInputShape.String, CoercionAction.TryConvert))
        .enable(
            DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
            DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES,
            DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES,
            DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
        .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
        .disable(
            MapperFeature.ALLOW_COERCION_OF_SCALARS, MapperFeature.SORT_PROPERTIES_ALPHABETICALLY)
        .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
        .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
        .disable(EnumFeature.READ_ENUMS_USING_TO_STRING, EnumFeature.WRITE_ENUMS_USING_TO_STRING)
        .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
        .withCoercionConfig(
            LogicalType.Textual,
            text ->
                text.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                    .setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                    .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail))
        .build();
  }

  /** JSON can spell half a surrogate pair, which UTF-8 would store as a question mark. */
  private static final class WholeText extends StringDeserializer {
    @Override
    public String deserialize(JsonParser parser, DeserializationContext context) {
      return checked(super.deserialize(parser, context), parser);
    }

    static String checked(String text, JsonParser parser) {
      for (int i = 0; i < text.length(); i++) {
        if (Character.isSurrogate(text.charAt(i))
            && Character.isBmpCodePoint(text.codePointAt(i++))) {
          throw DatabindException.from(parser, "it holds half a surrogate pair");
        }
      }
      return text;
    }
  }

  private static final class WholeName extends KeyDeserializer {
    @Override
    public String deserializeKey(String name, DeserializationContext context) {
      return WholeText.checked(name, context.getParser());
    }
  }

  private static final class SealedCases extends JacksonAnnotationIntrospector {
    /** What each sealed interface is taken to be annotated with. */
    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
    private interface Named {}

    private static boolean isSealed(Annotated annotated) {
      return annotated instanceof AnnotatedClass
          && annotated.getRawType().isInterface()
          && annotated.getRawType().isSealed();
    }

    @Override
    public JsonTypeInfo.@Nullable Value findPolymorphicTypeInfo(
        MapperConfig<?> config, Annotated type) {
      return isSealed(type)
          ? JsonTypeInfo.Value.from(Named.class.getAnnotation(JsonTypeInfo.class))
          : null;
    }

    @Override
    public @Nullable List<NamedType> findSubtypes(MapperConfig<?> config, Annotated type) {
      return isSealed(type)
          ? Arrays.stream(type.getRawType().getPermittedSubclasses()).map(NamedType::new).toList()
          : null;
    }
  }

  /** Writes a value that may hold the program's records. */
  public byte[] write(Object value) {
    return programCode("the reply", () -> mapper.writeValueAsBytes(value));
  }

  /** Writes each value on a line of its own. */
  String lines(List<?> values) {
    var text = new StringWriter();
    try (SequenceWriter lines = mapper.writer().withRootValueSeparator("\n").writeValues(text)) {
      var _ = programCode("the reply", () -> lines.writeAll(values));
    }
    return values.isEmpty() ? "" : text + "\n";
  }

  /** Reads tuples from an array of objects, or from objects one after another. */
  public List<Record> tuples(String type, byte[] json) {
    List<Record> tuples = new ArrayList<>();
    tuples(type, new ByteArrayInputStream(json), tuples::add);
    return tuples;
  }

  public void tuples(String type, InputStream json, Consumer<Record> each) {
    Function<JsonParser, Record> reader = readers.computeIfAbsent(space.type(type), this::reader);
    long count = 0;
    try (JsonParser parser = mapper.createParser(json)) {
      if (parser.nextToken() == null)
        throw invalid("expected a JSON array of " + type + " objects, but got nothing");
      boolean array = parser.isExpectedStartArrayToken();
      if (array) parser.nextToken();
      for (; parser.currentToken() == JsonToken.START_OBJECT; parser.nextToken()) {
        count++;
        each.accept(reader.apply(parser));
      }
      if (array && parser.currentToken() == JsonToken.END_ARRAY) parser.nextToken();
      if (parser.currentToken() != null) {
        throw invalid(
            "expected an array of %s objects, but found '%s' at line %d"
                .formatted(type, parser.getString(), parser.currentLocation().getLineNr()));
      }
    } catch (JacksonException e) {
      throw invalid(
          (e instanceof DatabindException ? type + " " + count : "the JSON") + problem(e));
    }
  }

  /** Reads an object that has an array of tuples under each type's name. */
  public List<Record> tuplesByType(byte[] json) {
    try (JsonParser parser = ValueJson.exact(mapper.createParser(json))) {
      JsonNode byType = mapper.readTree(parser);
      return byType == null ? List.of() : tuplesByType(byType);
    } catch (JacksonException e) {
      throw invalid("the JSON" + problem(e));
    }
  }

  List<Record> tuplesByType(JsonNode byType) {
    if (!byType.isObject() && !byType.isMissingNode())
      throw invalid("expected an object such as {\"Type\": [{...}]}");
    List<Record> tuples = new ArrayList<>();
    for (var entry : byType.properties())
      tuples.addAll(tuples(entry.getKey(), mapper.writeValueAsBytes(entry.getValue())));
    return tuples;
  }

  /** Reads the values of an array, or values one after another. */
  List<JsonNode> values(byte[] json) {
    ObjectReader reader =
        mapper.readerFor(JsonNode.class).without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    try (JsonParser parser = ValueJson.exact(mapper.createParser(json))) {
      List<JsonNode> values = reader.<JsonNode>readValues(parser).readAll();
      if (values.isEmpty()) throw invalid("expected a JSON array, but got nothing");
      return values.size() == 1 && values.getFirst().isArray()
          ? List.copyOf(values.getFirst().values())
          : values;
    } catch (JacksonException e) {
      throw invalid("the JSON" + problem(e));
    }
  }

  private Function<JsonParser, Record> reader(TupleType type) {
    ObjectReader reader =
        mapper
            .readerFor(type.recordClass())
            .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    int required = space.schema().layout().types().get(type.id()).required();
    ObjectNode defaults = defaults(type, required);
    if (defaults.isEmpty())
      return parser -> programCode(type.name(), () -> reader.readValue(parser));
    return parser -> {
      var given = (ObjectNode) reader.readTree(ValueJson.exact(parser));
      ObjectNode whole = defaults.deepCopy().setAll(given);
      Record tuple = programCode(type.name(), () -> reader.readValue(whole));
      int known = type.fields().size();
      while (known > required && !given.has(type.fields().get(known - 1).getName())) known--;
      return known == type.fields().size() ? tuple : new Partial(tuple, known);
    };
  }

  private ObjectNode defaults(TupleType type, int required) {
    ObjectNode defaults = mapper.createObjectNode();
    for (int i = 0; i < type.fields().size(); i++) {
      RecordComponent field = type.fields().get(i);
      if (OPTIONALS.contains(field.getType())) {
        defaults.putNull(field.getName());
      } else if (i >= required) {
        Defaults.of(field.getType())
            .ifPresent(value -> defaults.set(field.getName(), mapper.valueToTree(value)));
      }
    }
    return defaults;
  }

  public Record question(String query, byte[] json) {
    QueryDef definition = space.schema().query(query);
    if (definition == null) {
      List<String> names = space.schema().queries().stream().map(QueryDef::name).toList();
      throw new Refused(
          Reason.NOT_FOUND,
          "%s has no query %s; it has %s".formatted(space.spec().name(), query, names));
    }
    return (Record)
        value(query, definition.question(), json.length == 0 ? "{}" : new String(json, UTF_8));
  }

  /**
   * A template from text. A string, an enum, a time or a UUID is written bare, and any other value
   * as JSON.
   *
   * @param key the key, for a type that computes it
   */
  public Match<Record> match(String name, Map<String, String> fields, Optional<String> key) {
    TupleType type = space.type(name);
    Match<Record> match = Match.of(name);
    for (var field : fields.entrySet()) {
      OptionalInt index = type.field(field.getKey());
      if (index.isEmpty()) {
        List<String> names = type.fields().stream().map(RecordComponent::getName).toList();
        throw invalid(
            "%s has no field %s; it has %s"
                .formatted(name, field.getKey(), String.join(", ", names)));
      }
      Type wanted = type.fields().get(index.getAsInt()).getGenericType();
      match =
          match.where(field.getKey(), value(name + "." + field.getKey(), wanted, field.getValue()));
    }
    return key.isPresent()
        ? match.at(value("the key of " + name, type.keyClass(), key.get()))
        : match;
  }

  private Object value(String what, Type wanted, String text) {
    boolean bare =
        wanted == String.class
            || wanted == char.class
            || (wanted instanceof Class<?> plain && (plain.isEnum() || ValueJson.isText(plain)));
    String json = bare ? mapper.writeValueAsString(text) : text;
    ObjectReader reader = mapper.readerFor(mapper.constructType(wanted));
    try (JsonParser parser = ValueJson.exact(mapper.createParser(json))) {
      Object value =
          programCode(what, () -> Optional.ofNullable(reader.readValue(parser)))
              .orElseThrow(() -> invalid(what + " cannot be null"));
      var _ = Codec.ofType(wanted).encode(value); // Refuses what no tuple could hold.
      return value;
    } catch (IllegalArgumentException e) {
      throw invalid(what + ": " + e.getMessage());
    } catch (JacksonException e) {
      boolean scalar = wanted instanceof Class<?> plain && plain.isPrimitive();
      throw invalid(
          scalar
              ? "%s must be of type %s, not '%s'".formatted(what, wanted.getTypeName(), text)
              : what + problem(e));
    }
  }

  /** A record's constructor and accessors belong to the program, and may not return. */
  private static <T> T programCode(String what, Supplier<T> code) {
    Budget budget = Budget.current();
    budget.begin();
    try {
      return code.get();
    } catch (VirtualMachineError e) {
      throw invalid("the program's code for " + what + " failed: " + e);
    } finally {
      budget.end();
    }
  }

  private static String problem(JacksonException e) {
    String path =
        e.getPath().stream()
            .map(step ->
                step.getPropertyName() != null
                    ? "." + step.getPropertyName()
                    : "[" + step.getIndex() + "]")
            .collect(Collectors.joining())
            .replaceFirst("^\\.", ", field ");
    String said = String.valueOf(e.getOriginalMessage());
    String cause =
        switch (e) {
          case UnrecognizedPropertyException unknown ->
              "there is no such field; the fields are " + unknown.getKnownPropertyIds();
          case ValueInstantiationException refused when refused.getCause() != null ->
              "its constructor threw " + refused.getCause();
          case MismatchedInputException _ when said.startsWith("Missing creator") ->
              "it is missing";
          case MismatchedInputException _
              when said.startsWith("Null value") || said.contains("`null`") ->
              "it cannot be null";
          case MismatchedInputException wrong
              when wrong.getTargetType() != null && wrong.getTargetType().isEnum() ->
              "it must be one of " + Arrays.toString(wrong.getTargetType().getEnumConstants());
          case MismatchedInputException wrong when wrong.getTargetType() != null ->
              "it must be of type " + ValueJson.describe(wrong.getTargetType());
          default ->
              said.replaceFirst("(?s)\\s*\\((start marker|for root starting|not recognized).*", "");
        };
    var at = e.getLocation();
    String where =
        at == null || at.getLineNr() < 1
            ? ""
            : " (line %d, column %d)".formatted(at.getLineNr(), at.getColumnNr());
    return path + where + ": " + cause;
  }

  private static Refused invalid(String message) {
    return new Refused(Reason.INVALID, message);
  }
}
