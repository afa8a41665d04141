package blackboard.program;

import blackboard.api.Field;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Method;
import java.util.Optional;

/** Finds out which field a method reference reads. A serializable lambda describes itself. */
public final class Accessors {
  private Accessors() {}

  /** What a lambda or a method reference calls; empty for any other object. */
  public static Optional<SerializedLambda> describe(Field<?, ?> accessor) {
    try {
      Method describe = accessor.getClass().getDeclaredMethod("writeReplace");
      describe.setAccessible(true);
      return describe.invoke(accessor) instanceof SerializedLambda lambda
          ? Optional.of(lambda)
          : Optional.empty();
    } catch (ReflectiveOperationException _) {
      return Optional.empty();
    }
  }
}
