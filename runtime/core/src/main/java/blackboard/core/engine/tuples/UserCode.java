package blackboard.core.engine.tuples;

import blackboard.program.StackText;
import blackboard.program.budget.Budget;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;

/** Calls a program's code outside a task, where it may throw or loop just the same. */
public final class UserCode {
  private UserCode() {}

  /**
   * The result of {@code code}, or what {@code failed} makes of the description of its error. Code
   * that is stopped for memory is run again.
   */
  public static <T> T orElse(Supplier<T> code, Function<String, T> failed) {
    try {
      return Objects.requireNonNull(Budget.current().run(code));
    } catch (Throwable thrown) {
      return failed.apply(StackText.describe(thrown));
    }
  }

  /** For code that cannot be repeated, and whose failure needs no explanation. */
  public static <T> T onceOrElse(Supplier<T> code, T failed) {
    Budget budget = Budget.current();
    budget.begin();
    try {
      return code.get();
    } catch (Throwable _) {
      return failed;
    } finally {
      budget.end();
    }
  }
}
