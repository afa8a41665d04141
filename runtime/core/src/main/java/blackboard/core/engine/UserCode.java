package blackboard.core.engine;

import blackboard.program.Budget;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;

/** Calls a program's code outside a task, where it may throw or loop just the same. */
public final class UserCode {
  private UserCode() {}

  /** The result of {@code code}, or what {@code failed} makes of the description of its error. */
  public static <T> T orElse(Supplier<T> code, Function<String, T> failed) {
    String error;
    Budget budget = Budget.current();
    budget.begin();
    try {
      return Objects.requireNonNull(code.get());
    } catch (Throwable thrown) {
      error = Failure.describe(thrown);
    } finally {
      budget.end();
    }
    return failed.apply(error);
  }
}
