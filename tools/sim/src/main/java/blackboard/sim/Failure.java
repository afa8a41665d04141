package blackboard.sim;

/**
 * What the simulator found wrong. It is an error so that no code under test takes it for its own.
 */
final class Failure extends AssertionError {
  Failure(String message) {
    super(message);
  }

  Failure(String message, Throwable cause) {
    super(
        message + ": " + (cause.getCause() == null ? cause : cause + ": " + cause.getCause()),
        cause);
  }
}
