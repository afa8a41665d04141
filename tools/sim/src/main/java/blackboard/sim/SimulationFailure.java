package blackboard.sim;

/**
 * What the simulator found wrong. It is an error so that no code under test takes it for its own.
 */
final class SimulationFailure extends AssertionError {
  SimulationFailure(String message) {
    super(message);
  }

  SimulationFailure(String message, Throwable cause) {
    super(
        message + ": " + (cause.getCause() == null ? cause : cause + ": " + cause.getCause()),
        cause);
  }
}
