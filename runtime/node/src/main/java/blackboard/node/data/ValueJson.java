package blackboard.node.data;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.core.util.JsonParserDelegate;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.deser.std.StdScalarDeserializer;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.module.SimpleModule;

/** Where the library's reading of times, decimals and maps would guess, round or drop. */
final class ValueJson {
  private static final Map<Class<?>, String> EXAMPLES =
      Map.of(
          Instant.class, "\"2030-01-31T12:00:00Z\"",
          LocalDate.class, "\"2030-01-31\"",
          Duration.class, "\"PT1H30M\"",
          UUID.class, "\"123e4567-e89b-12d3-a456-426614174000\"",
          BigDecimal.class, "19.90");

  private ValueJson() {}

  /** The library would take a number of milliseconds for seconds, and drop a date's time of day. */
  static SimpleModule strict() {
    return new SimpleModule("strict values")
        .addAbstractTypeMapping(Map.class, KeysOnce.class)
        .addDeserializer(Instant.class, new Iso<>(Instant.class, Instant::parse))
        .addDeserializer(LocalDate.class, new Iso<>(LocalDate.class, LocalDate::parse))
        .addDeserializer(Duration.class, new Iso<>(Duration.class, Duration::parse));
  }

  /** Whether JSON has this type of value in quotes. */
  static boolean isText(Class<?> type) {
    return EXAMPLES.getOrDefault(type, "").startsWith("\"");
  }

  /** A type's name for an error, with an example if its form is not plain to see. */
  static String describe(Class<?> type) {
    return type.getSimpleName()
        + (EXAMPLES.containsKey(type) ? ", such as " + EXAMPLES.get(type) : "");
  }

  /** A parser from which a tree keeps every digit of a number, whatever its field proves to be. */
  static JsonParser exact(JsonParser parser) {
    return new JsonParserDelegate(parser) {
      @Override
      public NumberTypeFP getNumberTypeFP() {
        // Only a double has a negative zero.
        return getString().startsWith("-") && getDecimalValue().signum() == 0
            ? NumberTypeFP.DOUBLE64
            : NumberTypeFP.BIG_DECIMAL;
      }

      @Override
      public BigDecimal getDecimalValue() {
        try {
          return super.getDecimalValue();
        } catch (NumberFormatException e) {
          throw new StreamReadException(this, getString() + " is out of range", e);
        }
      }

      @Override
      public double getDoubleValue() {
        return Double.parseDouble(getString());
      }
    };
  }

  /** Two names, such as "1" and "01", can spell one key, and the library would keep the last. */
  @SuppressWarnings("serial") // Java's serialization never sees it.
  static final class KeysOnce<K, V> extends LinkedHashMap<K, V> {
    @Override
    public @Nullable V put(K key, V value) {
      if (containsKey(key)) throw new IllegalArgumentException("it has the key " + key + " twice");
      return super.put(key, value);
    }
  }

  private static final class Iso<T> extends StdScalarDeserializer<T> {
    private final Function<String, T> parse;

    Iso(Class<T> type, Function<String, T> parse) {
      super(type);
      this.parse = parse;
    }

    @Override
    public T deserialize(JsonParser parser, DeserializationContext context) {
      try {
        return parse.apply(parser.hasToken(JsonToken.VALUE_STRING) ? parser.getString() : "");
      } catch (DateTimeException _) {
        throw MismatchedInputException.from(parser, handledType(), "not ISO 8601");
      }
    }
  }
}
