package blackboard.program;

import blackboard.program.error.ProgramException;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.Output;
import blackboard.wire.codec.PackedArrays;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A field's type, read back from the text that {@link Shapes#describe} put in a layout. It can pass
 * over an encoded value when no program at hand has the classes for it.
 */
final class FieldShape {
  enum Kind {
    PLAIN,
    LIST,
    ARRAY,
    OPTIONAL,
    RECORD,
    ENUM,
    SEALED
  }

  /** Every default is zeros, and that of a UUID has the most. */
  static final int LONGEST_DEFAULT = 16;

  final String name;
  final List<FieldShape> parts = new ArrayList<>();

  /** The names of a record's parts. */
  final List<String> fieldNames = new ArrayList<>();

  Kind kind;

  private FieldShape(Kind kind, String name) {
    this.kind = kind;
    this.name = name;
  }

  static FieldShape parse(String text) {
    return new Parser(text).type();
  }

  /**
   * Whether two texts that differ at most in numbers, constants and added fields have the same kind
   * of type at each place, and name the same earlier type where they name one.
   */
  static boolean areKin(String one, String other) {
    return parse(one).isKin(parse(other));
  }

  boolean isKin(FieldShape other) {
    return isKin(other, new IdentityHashMap<>());
  }

  private boolean isKin(FieldShape other, Map<FieldShape, FieldShape> paired) {
    FieldShape partner = paired.putIfAbsent(this, other);
    if (partner != null) return partner.equals(other);
    if (kind != other.kind || !name.equals(other.name)) return false;
    return kind == Kind.ENUM
        || ((kind == Kind.RECORD || parts.size() == other.parts.size())
            && IntStream.range(0, Math.min(parts.size(), other.parts.size()))
                .allMatch(i -> parts.get(i).isKin(other.parts.get(i), paired)));
  }

  /** Whether 0.3.0, which numbered no namesakes and no constants, may have meant another type. */
  static boolean isAmbiguous(String text) {
    var parser = new Parser(text);
    var _ = parser.type();
    return parser.hasGuessed && !text.contains("#");
  }

  boolean isEnum() {
    return kind == Kind.ENUM;
  }

  /** Passes over this as a record's field. */
  void skipField(Input in, boolean fixedWidth) {
    if (fixedWidth && isInteger()) {
      in.skip(elementBytes());
    } else {
      skip(in);
    }
  }

  /** Whether the width of this field depends on the record that holds it. */
  boolean isInteger() {
    return kind == Kind.PLAIN && (name.equals("long") || name.equals("int"));
  }

  /** Whether this field's default is one zero of variable length. */
  boolean hasVarintDefault(boolean fixedWidth) {
    return switch (kind) {
      case OPTIONAL, LIST, ENUM -> true;
      case ARRAY, RECORD, SEALED -> false;
      case PLAIN ->
          isInteger()
              ? !fixedWidth
              : name.matches("[bB]oolean|[sS]hort|Integer|Long|String|Optional\\w+");
    };
  }

  boolean isDate() {
    return name.equals("java.time.Instant") || name.equals("java.time.LocalDate");
  }

  /** Whether its values lie on a scale, so that its default is one of them and not a "none". */
  boolean isNumber() {
    return kind == Kind.PLAIN
        && !name.matches("[bB]oolean|char|Character|String|Optional\\w+|java.util.UUID");
  }

  byte[] encodedDefault(boolean fixedWidth) {
    var zeros = new Input(new byte[LONGEST_DEFAULT]);
    skipField(zeros, fixedWidth);
    return new byte[zeros.position()];
  }

  /** A number's bytes with so many of its units. They may be out of the type's range. */
  byte[] encoded(long units, boolean fixedWidth) {
    var out = new Output();
    switch (name) {
      case "byte", "Byte" -> out.fixedByte((byte) units);
      case "float", "Float" -> Codec.ofType(Float.class).write((float) units, out);
      case "double", "Double" -> Codec.ofType(Double.class).write((double) units, out);
      case "java.math.BigDecimal" ->
          Codec.ofType(BigDecimal.class).write(BigDecimal.valueOf(units), out);
      case String _ when fixedWidth && name.equals("int") -> out.fixedInt((int) units);
      case String _ when fixedWidth && name.equals("long") -> out.fixedLong(units);
      default -> {
        out.varLong(units);
        // Any nanoseconds follow.
        out.raw(new byte[encodedDefault(false).length - 1]);
      }
    }
    return out.toArray();
  }

  /** Whether this record's integers have their full width. */
  boolean isFixedWidth() {
    for (FieldShape part : parts) {
      if (part.kind == Kind.ARRAY) return true;
    }
    return false;
  }

  private void skip(Input in) {
    switch (kind) {
      case PLAIN -> skipPlain(in);
      case ENUM -> in.unsigned();
      case LIST, ARRAY -> skipElements(in, parts.getFirst());
      case OPTIONAL -> {
        if (in.bool()) parts.getFirst().skip(in);
      }
      case RECORD -> {
        boolean fixedWidth = isFixedWidth();
        parts.forEach(part -> part.skipField(in, fixedWidth));
      }
      case SEALED -> {
        List<FieldShape> cases = cases();
        long index = in.unsigned();
        if (index < 0 || index >= cases.size()) {
          throw new MalformedException(name + " has no case " + index);
        }
        cases.get((int) index).skip(in);
      }
    }
  }

  private void skipPlain(Input in) {
    switch (name) {
      case "byte", "Byte" -> in.skip(1);
      case "float", "Float" -> in.skip(Float.BYTES);
      case "double", "Double" -> in.skip(Double.BYTES);
      case "String" -> in.skip(in.count());
      case "OptionalInt", "OptionalLong" -> {
        if (in.bool()) in.unsigned();
      }
      case "java.time.Instant", "java.time.Duration" -> {
        in.unsigned();
        in.unsigned();
      }
      case "java.math.BigDecimal" -> {
        in.unsigned();
        in.skip(in.count());
      }
      case "java.util.UUID" -> in.skip(2 * Long.BYTES);
      default -> in.unsigned();
    }
  }

  private void skipElements(Input in, FieldShape element) {
    if (kind == Kind.ARRAY && PackedArrays.comesNext(in)) {
      PackedArrays.skip(in);
      return;
    }
    int count = in.count();
    if (kind == Kind.ARRAY && element.elementBytes() > 0) {
      in.skip((int) Math.min(Integer.MAX_VALUE, (long) count * element.elementBytes()));
      return;
    }
    for (int i = 0; i < count; i++) {
      int before = in.position();
      element.skip(in);
      if (in.position() == before) in.skip(1);
    }
  }

  /** A primitive's width in an array, or 0 for any other type. */
  private int elementBytes() {
    return switch (name) {
      case "boolean", "byte" -> 1;
      case "short", "char" -> 2;
      case "int", "float" -> 4;
      case "long", "double" -> 8;
      default -> 0;
    };
  }

  /** The records and enums of a sealed interface, in the codec's order. */
  List<FieldShape> cases() {
    return kind == Kind.SEALED
        ? parts.stream().flatMap(part -> part.cases().stream()).distinct().toList()
        : List.of(this);
  }

  private static final class Parser {
    private final String text;

    /** A type is spelt out once, and only named after that. */
    private final Map<String, FieldShape> spelt = new HashMap<>();

    private final Map<String, Integer> namesakes = new HashMap<>();
    private int at;
    private boolean hasGuessed;

    Parser(String text) {
      this.text = text;
    }

    FieldShape type() {
      String name = name();
      FieldShape shape;
      if (accept("<")) {
        FieldShape content = type();
        if (accept(", ")) {
          // A map is stored as a list of records, each of a key and a value.
          content = around(Kind.RECORD, "", content);
          content.parts.add(type());
        }
        shape = around(name.equals("Optional") ? Kind.OPTIONAL : Kind.LIST, name, content);
        accept(">");
      } else if (accept("(")) {
        shape = compound(name);
      } else {
        shape = spelt.getOrDefault(name, new FieldShape(Kind.PLAIN, name));
        hasGuessed |= namesakes.getOrDefault(name, 0) > 1;
      }
      while (accept("[]")) shape = around(Kind.ARRAY, "", shape);
      return shape;
    }

    private FieldShape compound(String name) {
      var shape = new FieldShape(Kind.RECORD, name);
      spelt.put(name, shape);
      spelt.put(name + "#" + namesakes.merge(name, 1, Integer::sum), shape);
      int speltBefore = spelt.size();
      boolean hasFields = false;
      while (!accept(")")) {
        shape.parts.add(type());
        if (!accept(" | ") && accept(" ")) {
          hasFields = true;
          shape.fieldNames.add(name());
          accept(", ");
        }
      }
      if (!hasFields && !shape.parts.isEmpty()) {
        // A constant is a bare name of nothing, while every case is a type.
        boolean constants = shape.parts.stream().anyMatch(part -> part.kind == Kind.PLAIN);
        shape.kind = constants ? Kind.ENUM : Kind.SEALED;
        hasGuessed |= !constants && spelt.size() == speltBefore;
      }
      return shape;
    }

    private static FieldShape around(Kind kind, String name, FieldShape content) {
      var shape = new FieldShape(kind, name);
      shape.parts.add(content);
      return shape;
    }

    private String name() {
      int start = at;
      while (at < text.length() && " ,|()<>[]".indexOf(text.charAt(at)) < 0) at++;
      if (at == start) throw new ProgramException("the layout is damaged: " + text);
      return text.substring(start, at);
    }

    private boolean accept(String token) {
      boolean found = text.startsWith(token, at);
      if (found) at += token.length();
      return found;
    }
  }
}
