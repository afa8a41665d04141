package blackboard.program;

import blackboard.wire.codec.Input;
import blackboard.wire.space.Rank;
import java.util.Optional;

/**
 * The kinds of fields that an index can have, and how the bytes of each become a {@link Rank}.
 * Stored indexes depend on every detail of it.
 */
enum Ranking {
  /** A boolean or an enum. */
  CHOICE,
  BYTE,
  /**
   * A short, a char, a boxed integer or a date. These have a varying width even in a tuple of fixed
   * widths.
   */
  VARYING,
  INT,
  LONG,
  FLOAT,
  DOUBLE,
  TIME,
  TEXT,
  UUID;

  /** This stands for every enum, so that one which gains a constant keeps its indexes. */
  private static final String ANY_ENUM = "enum";

  /** A layout's text for a type, without what makes no difference to an index. */
  static String simplified(String type) {
    return FieldShape.parse(type).isEnum() ? ANY_ENUM : type;
  }

  /** The ranking of a {@link #simplified} type, if it has one. */
  static Optional<Ranking> of(String type) {
    return Optional.ofNullable(
        switch (type) {
          case ANY_ENUM, "boolean", "Boolean" -> CHOICE;
          case "byte", "Byte" -> BYTE;
          case "short", "Short", "char", "Character", "Integer", "Long", "java.time.LocalDate" ->
              VARYING;
          case "int" -> INT;
          case "long" -> LONG;
          case "float", "Float" -> FLOAT;
          case "double", "Double" -> DOUBLE;
          case "java.time.Instant", "java.time.Duration" -> TIME;
          case "String" -> TEXT;
          case "java.util.UUID" -> UUID;
          default -> null;
        });
  }

  boolean hasOrder() {
    return this != TEXT && this != UUID;
  }

  Rank read(Input in, boolean fixedWidth) {
    long whole =
        switch (this) {
          case CHOICE -> in.unsigned();
          case BYTE -> in.fixedByte();
          case VARYING, TIME -> in.varLong();
          case INT -> fixedWidth ? in.fixedInt() : in.varLong();
          case LONG -> fixedWidth ? in.fixedLong() : in.varLong();
          case FLOAT -> sortable(Float.intBitsToFloat(in.fixedInt()));
          case DOUBLE -> sortable(Double.longBitsToDouble(in.fixedLong()));
          case TEXT -> hash(in.string());
          case UUID -> mix(mix(0, in.fixedLong()), in.fixedLong());
        };
    return new Rank(whole, this == TIME ? in.below(1_000_000_000) : 0);
  }

  /** Adds a value to a hash. For one hash, no two values give the same result. */
  static long mix(long hash, long value) {
    long mixed = (hash * 31 + value + 1) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ (mixed >>> 32)) * 0x9E3779B97F4A7C15L;
    return mixed ^ (mixed >>> 29);
  }

  private static long hash(String text) {
    long hash = 0;
    for (int i = 0; i < text.length(); i++) hash = mix(hash, text.charAt(i));
    return hash;
  }

  /** The results are in the order of {@link Double#compare}. */
  private static long sortable(double value) {
    long bits = Double.doubleToLongBits(value);
    return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
  }
}
