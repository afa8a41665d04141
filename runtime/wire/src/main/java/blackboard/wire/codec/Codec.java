package blackboard.wire.codec;

import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Turns values of one type into bytes and back. It covers primitives and their boxes, strings,
 * times, decimals, UUIDs, enums, arrays, lists, sets, maps, optionals, records of these, and sealed
 * interfaces of records. Nothing may be null.
 *
 * <p>The bytes hold no names: a record is its fields in order, and a case of an enum or a sealed
 * interface is its index. Integers take as few bytes as they need, except in a record that holds an
 * array, where a change of one field should not move the bytes of the others.
 */
public abstract class Codec<T> {
  /** How deep sealed interfaces and recursive records may nest. */
  public static final int MAX_DEPTH = 100;

  private record TupleShape(boolean fixedWidth, int required, boolean exact) {}

  /** A program is defined again for each revision and client, and each codec is a new class. */
  private static final ClassValue<Map<TupleShape, Codec<Object>>> TUPLE_CODECS =
      new ClassValue<>() {
        @Override
        protected Map<TupleShape, Codec<Object>> computeValue(Class<?> record) {
          return new ConcurrentHashMap<>();
        }
      };

  protected Codec() {}

  /**
   * The codec of a class. It is built when first asked for, and goes when the class does.
   *
   * @throws IllegalArgumentException if the type cannot be encoded
   */
  @SuppressWarnings("unchecked") // Codecs keeps each codec under its own class.
  public static <T> Codec<T> of(Class<T> type) {
    return (Codec<T>) Codecs.of(type);
  }

  /** The codec of a type that may be generic, such as that of a record's field. */
  public static Codec<Object> ofType(Type type) {
    return Codecs.of(type);
  }

  /**
   * A codec for stored tuples, which may have been written by an older or a newer program. Fields
   * after the first {@code required} get defaults where the bytes end early, and extra bytes are
   * ignored. It writes as {@link #encodeExactly} does.
   *
   * @param fixedWidth whether the first version of the record held an array
   */
  public static Codec<Object> ofTuple(Class<?> record, boolean fixedWidth, int required) {
    return ofTuple(record, fixedWidth, required, true);
  }

  /** The same, but unless it is exact, it writes half a surrogate pair as {@code ?}. */
  public static Codec<Object> ofTuple(
      Class<?> record, boolean fixedWidth, int required, boolean exact) {
    return TUPLE_CODECS
        .get(record)
        .computeIfAbsent(
            new TupleShape(fixedWidth, required, exact),
            _ -> RecordCompiler.compile(record, fixedWidth, required, true, exact));
  }

  /** Gives a decimal back, or throws {@link PastLimitException} if no tuple may hold it. */
  public static BigDecimal storable(BigDecimal decimal) {
    return ValueCodec.bounded(decimal);
  }

  /** The records and enums of a sealed interface, in the order of their numbers. */
  public static List<Class<?>> casesOf(Class<?> sealed) {
    return Codecs.casesOf(sealed);
  }

  /** Whether {@link #of} writes this record's integers at their full width. */
  public static boolean isFixedWidth(Class<?> record) {
    for (var component : LaterFields.released(record)) {
      if (component.getType().isArray()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Appends a value.
   *
   * @throws IllegalArgumentException if it holds a null; some of its bytes may have been written
   */
  public abstract void write(T value, Output out);

  public abstract T read(Input in);

  public final byte[] encode(T value) {
    var out = new Output();
    write(value, out);
    return out.toArray();
  }

  /**
   * Encodes a user's value, which must be read back as it is.
   *
   * @throws IllegalArgumentException if it holds a null, or half a surrogate pair
   */
  public final byte[] encodeExactly(T value) {
    return encodeExactly(value, new Output());
  }

  private byte[] encodeExactly(T value, Output out) {
    write(value, out);
    out.endExact();
    return out.toArray();
  }

  /** Like {@link #encodeExactly}, but equal values give equal bytes whatever their NaNs' bits. */
  public final byte[] encodeToCompare(T value) {
    var out = new Output();
    out.oneNaN = true;
    return encodeExactly(value, out);
  }

  public final T decode(byte[] bytes) {
    return readAll(new Input(bytes));
  }

  public final T decode(byte[] bytes, int offset, int length) {
    return readAll(new Input(bytes, offset, length));
  }

  /**
   * Decodes a stranger's bytes. An item of one byte may take fifty in memory, so they are counted.
   */
  public final T decodeAtMost(int items, byte[] bytes) {
    var in = new Input(bytes);
    in.itemsLeft = items;
    return readAll(in);
  }

  /** Decodes a buffer's remaining bytes without moving its position. */
  public final T decode(ByteBuffer buffer) {
    return readAll(Input.of(buffer));
  }

  /** Reads a value that must fill the rest of the input. */
  public final T readAll(Input in) {
    T value = read(in);
    if (in.hasRemaining()) {
      throw new MalformedException(in.remaining() + " bytes are left over after the value");
    }
    return value;
  }
}
