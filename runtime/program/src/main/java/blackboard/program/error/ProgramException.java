package blackboard.program.error;

/** A program cannot be deployed. The message is for its author: where, what, and what to do. */
public final class ProgramException extends IllegalArgumentException {
  public ProgramException(String message) {
    super(message);
  }

  public ProgramException(String message, Throwable cause) {
    super(message, cause);
  }
}
