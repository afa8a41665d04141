package blackboard.wire.codec;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.function.Function;

/** A record's fields and its canonical constructor, whatever else it declares or implements. */
public record RecordShape(
    List<String> names, List<Type> types, List<Method> accessors, Constructor<?> constructor) {
  // A ClassValue hangs its value on the class, so a retired program's loader can be collected.
  private static final ClassValue<RecordShape> SHAPES =
      new ClassValue<>() {
        @Override
        protected RecordShape computeValue(Class<?> type) {
          List<RecordComponent> fields = List.of(type.getRecordComponents());
          List<Method> accessors = fields.stream().map(RecordComponent::getAccessor).toList();
          accessors.forEach(accessor -> accessor.setAccessible(true));
          try {
            Constructor<?> constructor =
                type.getDeclaredConstructor(
                    fields.stream().map(RecordComponent::getType).toArray(Class<?>[]::new));
            constructor.setAccessible(true);
            return new RecordShape(
                fields.stream().map(RecordComponent::getName).toList(),
                fields.stream().map(RecordComponent::getGenericType).toList(),
                accessors,
                constructor);
          } catch (NoSuchMethodException e) {
            throw new IllegalStateException(e);
          }
        }
      };

  public static RecordShape of(Class<?> type) {
    return SHAPES.get(type);
  }

  public Record make(Object[] values, Function<String, RuntimeException> refusal) {
    try {
      return (Record) constructor.newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw refusal.apply("its constructor threw " + thrown(e));
    }
  }

  public Object get(Record record, int field, Function<String, RuntimeException> refusal) {
    try {
      return accessors.get(field).invoke(record);
    } catch (ReflectiveOperationException e) {
      throw refusal.apply("its accessor threw " + thrown(e));
    }
  }

  private static Throwable thrown(ReflectiveOperationException e) {
    Throwable cause =
        e instanceof InvocationTargetException wrapper ? wrapper.getTargetException() : e;
    if (cause instanceof VirtualMachineError error) throw error;
    return cause;
  }
}
