package blackboard.program;

import blackboard.program.bytecode.LambdaSite;
import java.util.function.BiPredicate;

/** The test of a {@code take}, and where the program wrote it. */
public record Suits(BiPredicate<Object, Object> test, LambdaSite site)
    implements BiPredicate<Object, Object> {
  @Override
  public boolean test(Object trigger, Object tuple) {
    return test.test(trigger, tuple);
  }
}
