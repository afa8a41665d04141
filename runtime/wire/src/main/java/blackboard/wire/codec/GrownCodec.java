package blackboard.wire.codec;

import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;

/** The codec of a {@link Grown} record. Such records are large and rare, so it uses reflection. */
final class GrownCodec extends Codec<Object> {
  private final List<RecordComponent> fields;
  private final List<Codec<Object>> codecs;
  private final Constructor<?> released;
  private final Constructor<?> whole;

  GrownCodec(Class<?> type) {
    if (isFixedWidth(type)) {
      throw new IllegalArgumentException(type + " holds an array, so it cannot grow");
    }
    fields = List.of(type.getRecordComponents());
    if (fields.stream()
            .filter(it -> it.isAnnotationPresent(Since.class))
            .map(it -> it.getAnnotation(Since.class).value())
            .distinct()
            .count()
        > 1) {
      // It has only two shapes, so the later level's fields would be written at the earlier one.
      throw new IllegalArgumentException(type + " can grow at only one level");
    }
    codecs = fields.stream().map(field -> Codecs.part(field.getGenericType())).toList();
    whole = constructor(type, fields);
    released =
        constructor(
            type, fields.stream().takeWhile(it -> !it.isAnnotationPresent(Since.class)).toList());
  }

  private static Constructor<?> constructor(Class<?> type, List<RecordComponent> fields) {
    try {
      return type.getConstructor(
          fields.stream().map(RecordComponent::getType).toArray(Class<?>[]::new));
    } catch (NoSuchMethodException e) {
      throw new IllegalArgumentException(type + " lacks a public constructor", e);
    }
  }

  @Override
  public void write(Object value, Output out) {
    int count = (((Grown) value).hasLaterFields() ? whole : released).getParameterCount();
    try {
      for (int i = 0; i < count; i++) {
        codecs.get(i).write(fields.get(i).getAccessor().invoke(value), out);
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("a record's accessor failed", e);
    }
  }

  @Override
  public Object read(Input in) {
    List<Object> values = new ArrayList<>();
    Object first = readUpTo(released, values, in);
    return ((Grown) first).hasLaterFields() ? readUpTo(whole, values, in) : first;
  }

  private Object readUpTo(Constructor<?> constructor, List<Object> values, Input in) {
    while (values.size() < constructor.getParameterCount()) {
      values.add(codecs.get(values.size()).read(in));
    }
    try {
      return constructor.newInstance(values.toArray());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("a record's constructor failed", e);
    }
  }
}
