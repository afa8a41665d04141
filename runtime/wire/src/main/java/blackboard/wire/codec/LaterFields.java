package blackboard.wire.codec;

import blackboard.api.Packed;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;

/**
 * The fields that a record has gained at its end, each marked {@link Since}. A value that has only
 * defaults in them keeps its released bytes. Any other has a <em>mark</em>, which counts the later
 * fields that follow the released ones.
 *
 * <p>The mark stands before the first field that begins with a variable-length integer. It is such
 * an integer padded with a zero byte, which no writer makes, so it is found at any depth and needs
 * no help from the message around it. Records that begin with each other share that place, so the
 * integer says how many records lie between the marked one and it.
 */
final class LaterFields {
  /** The fields of earlier levels are those of {@link Grown}. */
  private static final int FIRST_LEVEL = 7;

  private static final int CONTINUED = 0x80;

  private static final Set<Class<?>> COUNTED =
      Set.of(boolean.class, String.class, List.class, Set.class, Map.class, Optional.class);

  private final List<RecordComponent> fields;
  private final Object[] defaults;
  private final int first;
  private final int markedField;
  private final byte mark;

  /** Empty for a record that has gained none. */
  static Optional<LaterFields> of(Class<?> record) {
    return released(record).size() < record.getRecordComponents().length
        ? Optional.of(new LaterFields(record))
        : Optional.empty();
  }

  /** The fields that are always written. */
  static List<RecordComponent> released(Class<?> record) {
    return Arrays.stream(record.getRecordComponents()).takeWhile(it -> !isLater(it)).toList();
  }

  private static boolean isLater(RecordComponent field) {
    Since since = field.getAnnotation(Since.class);
    return since != null && since.value() >= FIRST_LEVEL;
  }

  private LaterFields(Class<?> record) {
    List<RecordComponent> all = List.of(record.getRecordComponents());
    first = released(record).size();
    fields = all.subList(first, all.size());
    defaults = fields.stream().map(LaterFields::defaultOf).toArray();
    RecordComponent marked =
        all.stream()
            .limit(first)
            .filter(it -> recordsBeforeInteger(it).isPresent())
            .findFirst()
            .orElseThrow(() ->
                new IllegalArgumentException(record + " has no place for a mark; add a new case"));
    markedField = all.indexOf(marked);
    mark = (byte) (CONTINUED | recordsBeforeInteger(marked).orElseThrow());
  }

  private static Object defaultOf(RecordComponent field) {
    if (!isLater(field)) {
      throw new IllegalArgumentException(field + " follows a later field, so mark it too");
    }
    return Defaults.of(field.getType())
        .orElseThrow(
            () -> new IllegalArgumentException(field + " has no default; make it an Optional"));
  }

  /** Empty unless the field's bytes always begin with a variable-length integer. */
  private static OptionalInt recordsBeforeInteger(RecordComponent field) {
    Class<?> type = field.getType();
    if (type.isRecord()) {
      List<RecordComponent> inner = released(type);
      return inner.isEmpty()
          ? OptionalInt.empty()
          : recordsBeforeInteger(inner.getFirst()).stream().map(it -> it + 1).findFirst();
    }
    boolean isVariable =
        (type == int.class || type == long.class)
            ? !Codec.isFixedWidth(field.getDeclaringRecord())
            : COUNTED.contains(type)
                || type.isEnum()
                || (type.isSealed() && type.isInterface())
                || (type.isArray() && !field.isAnnotationPresent(Packed.class));
    return isVariable ? OptionalInt.of(0) : OptionalInt.empty();
  }

  /** The index of the first later field among all. */
  int first() {
    return first;
  }

  /** The index of the field before which the mark stands. */
  int markedField() {
    return markedField;
  }

  Object defaultOf(int field) {
    return defaults[field - first];
  }

  /** How many of all fields must be written, given that number for the fields before this one. */
  int countWith(int count, int field, Object value) {
    if (Objects.deepEquals(value, defaultOf(field))) {
      return count;
    }
    NewForms.written(fields.get(field - first));
    return field + 1;
  }

  void writeMark(int count, Output out) {
    if (count > first) {
      out.fixedByte(mark);
      out.fixedByte(0);
      out.unsigned(count - first - 1);
    }
  }

  /** Returns how many of all fields the bytes hold. */
  int readMark(Input in) {
    byte[] bytes = in.array();
    int at = in.position();
    if (in.remaining() < 2 || bytes[at] != mark || bytes[at + 1] != 0) {
      return first;
    }
    in.skip(2);
    return first + 1 + in.below(fields.size());
  }
}
