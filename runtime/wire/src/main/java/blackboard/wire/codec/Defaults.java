package blackboard.wire.codec;

import java.lang.reflect.Array;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;

/** The value that a field has in a tuple stored before the field was added. */
public final class Defaults {
  private Defaults() {}

  /**
   * Zero, false, empty, the start of 1970, or an enum's first constant.
   *
   * @return nothing for a record or a sealed interface, which has no natural default
   */
  public static Optional<Object> of(Class<?> type) {
    if (type == List.class) {
      return Optional.of(List.of());
    } else if (type == Set.class) {
      return Optional.of(Set.of());
    } else if (type == Map.class) {
      return Optional.of(Map.of());
    } else if (type == Optional.class) {
      return Optional.of(Optional.empty());
    } else if (type == OptionalInt.class) {
      return Optional.of(OptionalInt.empty());
    } else if (type == OptionalLong.class) {
      return Optional.of(OptionalLong.empty());
    } else if (type.isArray()) {
      return Optional.of(Array.newInstance(type.getComponentType(), 0));
    } else if (type.isEnum() && type.getEnumConstants().length > 0) {
      return Optional.of(type.getEnumConstants()[0]);
    }
    return Optional.<Codec<Object>>ofNullable(PlainCodec.find(type))
        .or(() -> Optional.ofNullable(ValueCodec.find(type)))
        .map(codec -> codec.read(new Input(new byte[16])));
  }
}
