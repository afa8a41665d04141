package blackboard.wire.codec;

import java.lang.reflect.AnnotatedElement;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Lets a test see each record, field or constant that is written and needs a {@link Since level}.
 * Only the codec sees them all, since many end up inside the opaque bytes of another message.
 */
public final class NewForms {
  /** Hears of the class, the component or the constant's field, on the thread that writes it. */
  public static final ScopedValue<Consumer<AnnotatedElement>> WITNESS = ScopedValue.newInstance();

  private NewForms() {}

  /** Returns the codec itself for a type without marks, which therefore pays nothing. */
  static Codec<Object> witnessed(Class<?> type, Codec<Object> codec) {
    boolean hasNewConstants =
        type.isEnum() && Arrays.stream(type.getFields()).anyMatch(NewForms::needsLevel);
    if (!needsLevel(type) && !hasNewConstants) {
      return codec;
    }
    return new Codec<>() {
      @Override
      public void write(Object value, Output out) {
        if (WITNESS.isBound()) {
          report(type, value);
        }
        codec.write(value, out);
      }

      @Override
      public Object read(Input in) {
        return codec.read(in);
      }
    };
  }

  /** Notes that a form is written: by hand, or as a later field that is not at its default. */
  public static void written(AnnotatedElement form) {
    if (WITNESS.isBound() && needsLevel(form)) {
      WITNESS.get().accept(form);
    }
  }

  private static void report(Class<?> type, Object value) {
    if (needsLevel(type)) {
      WITNESS.get().accept(type);
    } else if (value instanceof Enum<?> constant) {
      Arrays.stream(type.getFields())
          .filter(field -> field.getName().equals(constant.name()) && needsLevel(field))
          .forEach(WITNESS.get());
    }
  }

  private static boolean needsLevel(AnnotatedElement form) {
    Since since = form.getAnnotation(Since.class);
    return since != null && !since.anyLevel();
  }
}
