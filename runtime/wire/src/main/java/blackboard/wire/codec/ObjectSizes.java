package blackboard.wire.codec;

import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What the objects of a decoded value take, in bytes, on a heap with compressed references. */
public final class ObjectSizes {
  /** An element of a list or of an array of objects, with the list's slack. */
  public static final int ELEMENT = 6;

  /** An element of a set or a map, with its share of the table. */
  public static final int ENTRY = 50;

  static final int BOX = 24;

  static final int LIST = 68;
  static final int SET_OR_MAP = 184;

  private static final int ARRAY = 20;
  private static final int STRING = 44;

  /** A record's header, with the padding after its fields. */
  private static final int HEADER = 16;

  /** With its {@code BigInteger}. */
  private static final int DECIMAL = 104;

  private static final ClassValue<Integer> BY_TYPE =
      new ClassValue<>() {
        @Override
        protected Integer computeValue(Class<?> type) {
          return measure(type);
        }
      };

  private ObjectSizes() {}

  /** A value by itself, without its elements, characters or the objects in its fields. */
  public static int of(Class<?> type) {
    return BY_TYPE.get(type);
  }

  private static int measure(Class<?> type) {
    if (type == String.class) return STRING;
    if (type == BigDecimal.class) return DECIMAL;
    if (type == List.class) return LIST;
    if (type == Set.class || type == Map.class) return SET_OR_MAP;
    if (type.isArray()) return ARRAY;
    if (type.isRecord()) {
      int bytes = HEADER;
      for (RecordComponent field : type.getRecordComponents()) {
        bytes += field.getType() == long.class || field.getType() == double.class ? 8 : 4;
      }
      return bytes;
    }
    boolean isShared = type.isEnum() || type == Boolean.class || type == Byte.class;
    return isShared || type.isPrimitive() || type.isInterface() ? 0 : BOX;
  }
}
