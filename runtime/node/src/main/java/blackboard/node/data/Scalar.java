package blackboard.node.data;

import static tools.jackson.core.JsonToken.VALUE_FALSE;
import static tools.jackson.core.JsonToken.VALUE_NUMBER_FLOAT;
import static tools.jackson.core.JsonToken.VALUE_NUMBER_INT;
import static tools.jackson.core.JsonToken.VALUE_STRING;
import static tools.jackson.core.JsonToken.VALUE_TRUE;

import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Output;
import blackboard.wire.codec.PastLimitException;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;

/**
 * How a single value is read from its text: that of a JSON token, or of a map's key.
 *
 * @param demand what the value must be, worded for an error
 * @param parser gives null, or throws, for text that is no such value
 */
record Scalar(String demand, Set<JsonToken> tokens, Function<String, @Nullable Object> parser) {
  private static final Set<JsonToken> TEXT = Set.of(VALUE_STRING);
  private static final Set<JsonToken> WHOLE = Set.of(VALUE_NUMBER_INT);
  private static final Set<JsonToken> NUMBER = Set.of(VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT);
  private static final Set<JsonToken> NUMBER_OR_TEXT =
      Set.of(VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT, VALUE_STRING);

  /** JSON has no numbers for these, so they come as text. */
  private static final Set<String> NOT_FINITE = Set.of("NaN", "Infinity", "-Infinity");

  /** Java also reads "1d" and hexadecimal, which a map's key could hold. */
  private static final Pattern DECIMAL = Pattern.compile("[-+]?[\\d.]+([eE][-+]?\\d+)?");

  private static final Pattern ZERO = Pattern.compile("[-+]?[0.]+([eE][-+]?\\d+)?");

  private static final int LONGEST_DECIMAL = 10_000;

  private static final Map<Class<?>, Scalar> PLAIN = new HashMap<>();

  static {
    add(
        "",
        Set.of(VALUE_TRUE, VALUE_FALSE),
        Map.of("true", true, "false", false)::get,
        boolean.class,
        Boolean.class);
    add(", from -128 to 127", WHOLE, Byte::valueOf, byte.class, Byte.class);
    add("", WHOLE, Short::valueOf, short.class, Short.class);
    add("", WHOLE, Integer::valueOf, int.class, Integer.class);
    add("", WHOLE, Long::valueOf, long.class, Long.class);
    add("", NUMBER, text -> ifInRange(Float.valueOf(text), text), float.class, Float.class);
    add("", NUMBER, text -> ifInRange(Double.valueOf(text), text), double.class, Double.class);
    add(", such as 19.90", NUMBER_OR_TEXT, Scalar::decimal, BigDecimal.class);
    add("", TEXT, text -> text.length() == 1 ? text.charAt(0) : null, char.class, Character.class);
    add("", TEXT, text -> text, String.class);
    add(", such as \"2030-01-31T12:00:00Z\"", TEXT, Scalar::instant, Instant.class);
    add(", such as \"2030-01-31\"", TEXT, LocalDate::parse, LocalDate.class);
    add(", such as \"PT1H30M\"", TEXT, Duration::parse, Duration.class);
    add(", such as \"123e4567-e89b-12d3-a456-426614174000\"", TEXT, Scalar::uuid, UUID.class);
  }

  private static void add(
      String hint,
      Set<JsonToken> tokens,
      Function<String, @Nullable Object> parser,
      Class<?>... types) {
    for (Class<?> type : types) {
      PLAIN.put(type, new Scalar("of type " + types[0].getSimpleName() + hint, tokens, parser));
    }
  }

  /** Java makes too large a number infinite, and too small a one zero. */
  private static @Nullable Object ifInRange(Number value, String text) {
    if (!Double.isFinite(value.doubleValue())) return NOT_FINITE.contains(text) ? value : null;
    return (value.doubleValue() == 0 ? ZERO : DECIMAL).matcher(text).matches() ? value : null;
  }

  /**
   * A constructor that rounds 1e200000000 takes minutes, and so does reading millions of digits.
   */
  private static @Nullable BigDecimal decimal(String text) {
    try {
      return text.length() > LONGEST_DECIMAL ? null : Codec.storable(new BigDecimal(text));
    } catch (PastLimitException e) {
      throw new JsonMistake(String.valueOf(e.getMessage()));
    }
  }

  /** Java reads a leap second as the second before it. */
  private static @Nullable Instant instant(String text) {
    return text.contains(":60") ? null : Instant.parse(text);
  }

  /** Java pads short groups of digits, and cuts long ones. */
  private static @Nullable UUID uuid(String text) {
    UUID value = UUID.fromString(text);
    return value.toString().equalsIgnoreCase(text) ? value : null;
  }

  /** Null for a type that holds other values. */
  static @Nullable Scalar of(Class<?> type) {
    if (!type.isEnum()) return PLAIN.get(type);
    Enum<?>[] constants = (Enum<?>[]) type.getEnumConstants();
    return new Scalar(
        "one of " + Arrays.stream(constants).map(Enum::name).toList(),
        TEXT,
        text ->
            Arrays.stream(constants).filter(it -> it.name().equals(text)).findAny().orElse(null));
  }

  /** Whether JSON always has it in quotes. */
  boolean isText() {
    return tokens.equals(TEXT);
  }

  Object read(JsonToken token, String text) {
    boolean notFinite = token == VALUE_STRING && tokens.equals(NUMBER) && NOT_FINITE.contains(text);
    if (!tokens.contains(token) && !notFinite) throw new JsonMistake("it must be " + demand);
    return parse(text, token.isNumeric());
  }

  Object readKey(String text) {
    return parse(text, false);
  }

  private Object parse(String text, boolean isNumber) {
    Object value;
    try {
      value = parser.apply(text);
    } catch (IllegalArgumentException | DateTimeException _) {
      value = null;
    }
    if (value == null)
      throw new JsonMistake((isNumber ? text + " is out of range; " : "") + "it must be " + demand);
    if (value instanceof String whole) checkPairs(whole);
    return value;
  }

  /** JSON can spell half a surrogate pair, which UTF-8 cannot. */
  private static void checkPairs(String text) {
    if (!Output.canSpell(text)) throw new JsonMistake("it holds half a surrogate pair");
  }
}
