package blackboard.core.engine.tuples;

import blackboard.program.Lines;
import blackboard.program.budget.Budget;
import java.util.stream.Stream;

/** Why a tuple is parked. */
public record Failure(String rule, String error) {
  private static final int MAX_CHARS = 1000;
  private static final int SHORT_CHARS = 32;

  public static Failure of(String rule, Throwable thrown) {
    return new Failure(rule, describe(thrown));
  }

  /** Whether it ran out of memory, stack or time, as it might not on another node. */
  boolean isOvertaxed() {
    return Stream.of(Budget.Exceeded.class, OutOfMemoryError.class, StackOverflowError.class)
        .anyMatch(kind -> error.split("[:. ]", 2)[0].equals(kind.getSimpleName()));
  }

  /** With only the start of its error, mostly the exception's name. */
  public Failure shortened() {
    String name = error.split("[: ]", 2)[0];
    return new Failure(rule, name.substring(0, Math.min(name.length(), SHORT_CHARS)) + "...");
  }

  /** The error and the line of user code that it came from. */
  public static String describe(Throwable thrown) {
    var text = new StringBuilder(thrown.getClass().getSimpleName());
    try {
      String message = thrown.getMessage();
      if (message != null) {
        text.append(": ").append(message, 0, Math.min(message.length(), MAX_CHARS));
      }
      text.append(" at ").append(Lines.of(thrown));
    } catch (RuntimeException | Error unreadable) {
      // A program's own exception class can override these methods with more faulty code.
      text.append(" (its message could not be read)");
    }
    return text.toString();
  }
}
