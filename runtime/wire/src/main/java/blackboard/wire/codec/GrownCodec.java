package blackboard.wire.codec;

import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The codec of a {@link Grown} record. Such records are large and rare, so it uses reflection. */
final class GrownCodec extends Codec<Object> {
  private final RecordShape shape;
  private final List<Codec<Object>> codecs;
  private final Constructor<?> ofFirstFields;
  private final int releasedCount;
  private final @Nullable LaterFields later;

  GrownCodec(Class<?> type) {
    if (isFixedWidth(type)) {
      throw new IllegalArgumentException(type + " holds an array, so it cannot grow");
    }
    shape = RecordShape.of(type);
    codecs = shape.types().stream().map(Codecs::part).toList();
    releasedCount = LaterFields.released(type).size();
    later = LaterFields.of(type).orElse(null);
    try {
      ofFirstFields =
          type.getConstructor(
              Arrays.stream(type.getRecordComponents())
                  .takeWhile(it -> !it.isAnnotationPresent(Since.class))
                  .map(RecordComponent::getType)
                  .toArray(Class<?>[]::new));
    } catch (NoSuchMethodException e) {
      throw new IllegalArgumentException(type + " lacks a public constructor", e);
    }
  }

  @Override
  public void write(Object value, Output out) {
    int count = releasedCount;
    for (int i = releasedCount; later != null && i < codecs.size(); i++) {
      count = later.countWith(count, i, field(value, i));
    }
    for (int i = 0; i < count; i++) {
      if (later != null && i == later.markedField()) later.writeMark(count, out);
      if (!isLeftOut(value, i)) codecs.get(i).write(field(value, i), out);
    }
  }

  @Override
  public Object read(Input in) {
    var values = new Object[codecs.size()];
    int firstCount = ofFirstFields.getParameterCount();
    int count = releasedCount;
    for (int i = 0; i < firstCount; i++) {
      if (later != null && i == later.markedField()) count = later.readMark(in);
      values[i] = codecs.get(i).read(in);
    }
    Object first = make(ofFirstFields, Arrays.copyOf(values, firstCount));
    for (int i = firstCount; i < values.length; i++) {
      values[i] = i < count && !isLeftOut(first, i) ? codecs.get(i).read(in) : field(first, i);
    }
    return make(shape.constructor(), values);
  }

  private boolean isLeftOut(Object value, int field) {
    return field >= ofFirstFields.getParameterCount()
        && field < releasedCount
        && !((Grown) value).hasLaterFields();
  }

  private Object field(Object value, int field) {
    return shape.get((Record) value, field, IllegalStateException::new);
  }

  private static Object make(Constructor<?> constructor, Object[] values) {
    try {
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("a record's constructor failed", e);
    }
  }
}
