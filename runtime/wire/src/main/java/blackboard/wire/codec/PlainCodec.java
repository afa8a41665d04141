package blackboard.wire.codec;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The types that contain no others. One class serves all, so that a process starts sooner. */
final class PlainCodec extends Codec<Object> {
  @SuppressWarnings("ImmutableEnumChecker") // The list is immutable.
  private enum Kind {
    BOOLEAN(boolean.class, Boolean.class),
    BYTE(byte.class, Byte.class),
    SHORT(short.class, Short.class),
    CHAR(char.class, Character.class),
    INT(int.class, Integer.class),
    LONG(long.class, Long.class),
    FLOAT(float.class, Float.class),
    DOUBLE(double.class, Double.class),
    STRING(String.class),
    OPTIONAL_INT(OptionalInt.class),
    OPTIONAL_LONG(OptionalLong.class),
    BYTES(byte[].class),
    BOOLEANS(boolean[].class),
    SHORTS(short[].class),
    CHARS(char[].class),
    INTS(int[].class),
    LONGS(long[].class),
    FLOATS(float[].class),
    DOUBLES(double[].class);

    final List<Class<?>> classes;

    Kind(Class<?>... classes) {
      this.classes = List.of(classes);
    }
  }

  static final int[] NO_INTS = {};
  static final long[] NO_LONGS = {};

  private final Kind kind;

  private final int objectBytes;

  private PlainCodec(Kind kind, Class<?> type) {
    this.kind = kind;
    objectBytes = ObjectSizes.of(type);
  }

  static @Nullable PlainCodec find(Class<?> type) {
    for (Kind kind : Kind.values()) {
      if (kind.classes.contains(type)) {
        return new PlainCodec(kind, type);
      }
    }
    return null;
  }

  @Override
  public void write(Object value, Output out) {
    switch (kind) {
      case BOOLEAN -> out.bool((Boolean) value);
      case BYTE -> out.fixedByte((Byte) value);
      case SHORT -> out.varInt((Short) value);
      case CHAR -> out.varInt((Character) value);
      case INT -> out.varInt((Integer) value);
      case LONG -> out.varLong((Long) value);
      case FLOAT -> out.fixedInt(Float.floatToIntBits((Float) value));
      case DOUBLE -> out.fixedLong(Double.doubleToLongBits((Double) value));
      case STRING -> out.string((String) value);
      case OPTIONAL_INT -> {
        var optional = (OptionalInt) value;
        out.bool(optional.isPresent());
        if (optional.isPresent()) {
          out.varInt(optional.getAsInt());
        }
      }
      case OPTIONAL_LONG -> {
        var optional = (OptionalLong) value;
        out.bool(optional.isPresent());
        if (optional.isPresent()) {
          out.varLong(optional.getAsLong());
        }
      }
      case BYTES -> out.bytes((byte[]) value);
      case BOOLEANS -> {
        var array = (boolean[]) value;
        var room = out.elements(array.length, 1);
        for (boolean next : array) {
          room.put(next ? (byte) 1 : 0);
        }
      }
      case SHORTS -> out.elements(((short[]) value).length, 2).asShortBuffer().put((short[]) value);
      case CHARS -> out.elements(((char[]) value).length, 2).asCharBuffer().put((char[]) value);
      case INTS -> {
        var array = (int[]) value;
        if (out.split != null) out.split.leaveOut(array, array.length, Integer.BYTES);
        else out.elements(array.length, Integer.BYTES).asIntBuffer().put(array);
      }
      case LONGS -> {
        var array = (long[]) value;
        if (out.split != null) out.split.leaveOut(array, array.length, Long.BYTES);
        else out.elements(array.length, Long.BYTES).asLongBuffer().put(array);
      }
      case FLOATS -> {
        var array = (float[]) value;
        var room = out.elements(array.length, 4);
        if (out.oneNaN) {
          for (float next : array) room.putInt(Float.floatToIntBits(next));
        } else {
          room.asFloatBuffer().put(array);
        }
      }
      case DOUBLES -> {
        var array = (double[]) value;
        var room = out.elements(array.length, 8);
        if (out.oneNaN) {
          for (double next : array) room.putLong(Double.doubleToLongBits(next));
        } else {
          room.asDoubleBuffer().put(array);
        }
      }
    }
  }

  @Override
  public Object read(Input in) {
    in.allocates(objectBytes);
    return switch (kind) {
      case BOOLEAN -> in.bool();
      case BYTE -> in.fixedByte();
      case SHORT -> (short) in.varInt();
      case CHAR -> (char) in.varInt();
      case INT -> in.varInt();
      case LONG -> in.varLong();
      case FLOAT -> Float.intBitsToFloat(in.fixedInt());
      case DOUBLE -> Double.longBitsToDouble(in.fixedLong());
      case STRING -> {
        int length = in.count();
        String text = new String(in.array(), in.skip(length), length, StandardCharsets.UTF_8);
        // One character past Latin-1 makes each take two bytes.
        if (text.length() < length) in.allocates(Math.max(0, 2L * text.length() - length));
        yield text;
      }
      case OPTIONAL_INT -> in.bool() ? OptionalInt.of(in.varInt()) : OptionalInt.empty();
      case OPTIONAL_LONG -> in.bool() ? OptionalLong.of(in.varLong()) : OptionalLong.empty();
      case BYTES -> in.bytes();
      case BOOLEANS -> {
        var from = in.elements(1);
        var array = new boolean[from.remaining()];
        for (int i = 0; i < array.length; i++) {
          array[i] = from.get() != 0;
        }
        yield array;
      }
      case SHORTS -> {
        var from = in.elements(2).asShortBuffer();
        var array = new short[from.remaining()];
        from.get(array);
        yield array;
      }
      case CHARS -> {
        var from = in.elements(2).asCharBuffer();
        var array = new char[from.remaining()];
        from.get(array);
        yield array;
      }
      case INTS -> {
        if (in.outline != null) {
          yield in.outline.passOver(in, new int[0], Integer.BYTES);
        }
        if (PackedArrays.comesNext(in)) {
          yield PackedArrays.ints(in);
        }
        if (in.split != null) {
          yield in.split.putBack(in, int.class);
        }
        var from = in.elements(4).asIntBuffer();
        var array = from.hasRemaining() ? new int[from.remaining()] : NO_INTS;
        from.get(array);
        yield array;
      }
      case LONGS -> {
        if (in.outline != null) {
          yield in.outline.passOver(in, new long[0], Long.BYTES);
        }
        if (PackedArrays.comesNext(in)) {
          yield PackedArrays.longs(in);
        }
        if (in.split != null) {
          yield in.split.putBack(in, long.class);
        }
        var from = in.elements(8).asLongBuffer();
        var array = from.hasRemaining() ? new long[from.remaining()] : NO_LONGS;
        from.get(array);
        yield array;
      }
      case FLOATS -> {
        var from = in.elements(4).asFloatBuffer();
        var array = new float[from.remaining()];
        from.get(array);
        yield array;
      }
      case DOUBLES -> {
        var from = in.elements(8).asDoubleBuffer();
        var array = new double[from.remaining()];
        from.get(array);
        yield array;
      }
    };
  }
}
