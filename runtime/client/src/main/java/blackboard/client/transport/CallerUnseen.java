package blackboard.client.transport;

import java.util.function.BooleanSupplier;

/**
 * Thrown in place of a change's next copy while a server cannot tell whether its own caller still
 * waits. The copy is asked for again soon.
 */
public final class CallerUnseen extends RuntimeException {
  static final String MESSAGE = "this server was too busy to see whether its caller still waited";

  private static final long serialVersionUID = 1;

  private CallerUnseen() {
    super(MESSAGE, null, false, false);
  }

  /** For code that sends no copy, to which a caller who is unseen still waits. */
  static boolean isSurely(BooleanSupplier givenUp) {
    try {
      return givenUp.getAsBoolean();
    } catch (CallerUnseen _) {
      return false;
    }
  }

  /** Tells whether a caller has given up, or else throws this. */
  public static BooleanSupplier or(BooleanSupplier isInDoubt, BooleanSupplier hasGivenUp) {
    return () -> {
      if (isInDoubt.getAsBoolean()) throw new CallerUnseen();
      return hasGivenUp.getAsBoolean();
    };
  }
}
