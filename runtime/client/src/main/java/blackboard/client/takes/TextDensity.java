package blackboard.client.takes;

import java.lang.reflect.GenericArrayType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToIntFunction;

/** About how much JSON one stored byte of a record can stand for at most. Names are not stored. */
final class TextDensity {
  private static final int PUNCTUATION = 4;
  private static final int OF_SCALAR = 6;

  private static final ClassValue<Integer> KNOWN =
      new ClassValue<>() {
        @Override
        protected Integer computeValue(Class<?> type) {
          return new TextDensity().within(type);
        }
      };

  private final Map<Type, Integer> seen = new HashMap<>();

  private TextDensity() {}

  static int of(Class<?> record) {
    return KNOWN.get(record);
  }

  private int within(Type type) {
    // A type that holds itself stores a byte at each level.
    Integer known = seen.putIfAbsent(type, OF_SCALAR);
    if (known != null) return known;
    int density =
        switch (type) {
          case GenericArrayType array -> within(array.getGenericComponentType());
          case ParameterizedType generic ->
              Math.max(
                  within(generic.getRawType()),
                  most(generic.getActualTypeArguments(), this::within));
          case Class<?> it when it.isArray() -> within(it.getComponentType());
          case Class<?> it when it.isEnum() ->
              most(it.getFields(), constant -> constant.getName().length() + PUNCTUATION);
          case Class<?> it when it.isRecord() ->
              most(
                  it.getRecordComponents(),
                  field -> field.getName().length() + PUNCTUATION + within(field.getGenericType()));
          case Class<?> it when it.isSealed() ->
              most(
                  it.getPermittedSubclasses(),
                  each -> each.getSimpleName().length() + within(each));
          default -> OF_SCALAR;
        };
    seen.put(type, density);
    return density;
  }

  private static <T> int most(T[] parts, ToIntFunction<T> density) {
    return Arrays.stream(parts).mapToInt(density).max().orElse(OF_SCALAR);
  }
}
