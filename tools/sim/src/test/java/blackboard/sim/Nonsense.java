package blackboard.sim;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Makes messages of any type that are well formed and absurd, and damages their bytes. */
record Nonsense(Dice dice) {
  private static final List<Long> EXTREMES =
      List.of(
          -1L,
          -2L,
          255L,
          256L,
          1L << 20,
          (long) Integer.MAX_VALUE,
          (long) Integer.MIN_VALUE,
          Long.MAX_VALUE,
          Long.MAX_VALUE - 1,
          Long.MIN_VALUE);
  private static final List<String> TEXTS =
      List.of("", "add", "other", "../lock", "nowhere:1", ":", "\0\n%s", "x".repeat(5000));

  <T> T of(Class<T> type) {
    return type.cast(value(type));
  }

  /** The bytes with a few changed, and sometimes cut short or made longer. */
  byte[] damage(byte[] bytes) {
    byte[] damaged =
        Arrays.copyOf(bytes, dice.chance(0.7) ? bytes.length : dice.nextInt(bytes.length + 8));
    for (int left = dice.nextInt(1, 4); left > 0 && damaged.length > 0; left--) {
      damaged[dice.nextInt(damaged.length)] = (byte) (dice.nextBoolean() ? -1 : dice.nextInt());
    }
    return damaged;
  }

  private Object value(Type type) {
    if (type instanceof ParameterizedType generic) {
      var items = Stream.generate(() -> value(generic.getActualTypeArguments()[0]));
      return generic.getRawType() == Optional.class
          ? items.limit(dice.nextInt(2)).findFirst()
          : items.limit(dice.nextInt(3)).toList();
    }
    Class<?> plain = (Class<?>) type;
    if (plain.isInterface()) {
      return value(dice.pick(List.of(plain.getPermittedSubclasses())));
    }
    if (plain.isEnum()) {
      return dice.pick(List.of(plain.getEnumConstants()));
    }
    return switch (plain.getSimpleName()) {
      case "OptionalLong" -> dice.nextBoolean() ? OptionalLong.of(number()) : OptionalLong.empty();
      case "long", "Long" -> Long.valueOf(number());
      case "int", "Integer" ->
          Integer.valueOf(Math.clamp(number(), Integer.MIN_VALUE, Integer.MAX_VALUE));
      case "boolean" -> Boolean.valueOf(dice.nextBoolean());
      case "String" -> dice.pick(TEXTS);
      case "byte[]" -> bytes();
      case "long[]" -> LongStream.generate(this::number).limit(dice.nextInt(3)).toArray();
      default -> record(plain);
    };
  }

  /** Mostly small, so that a message gets past the first checks. */
  private long number() {
    return dice.chance(0.25) ? dice.pick(EXTREMES) : dice.nextInt(1 + dice.nextInt(4));
  }

  private byte[] bytes() {
    byte[] bytes = new byte[dice.pick(List.of(0, 1, 2, 2, 2, 9, 40))];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) (dice.chance(0.2) ? dice.nextInt() : dice.nextInt(8));
    }
    return bytes;
  }

  private Object record(Class<?> type) {
    List<RecordComponent> fields = List.of(type.getRecordComponents());
    try {
      return type.getConstructor(
              fields.stream().map(RecordComponent::getType).toArray(Class<?>[]::new))
          .newInstance(fields.stream().map(field -> value(field.getGenericType())).toArray());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot make a " + type, e);
    }
  }
}
