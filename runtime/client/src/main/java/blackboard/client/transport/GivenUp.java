package blackboard.client.transport;

/** Thrown in place of a change's next copy, if nobody waits for its outcome any more. */
public final class GivenUp extends RuntimeException {
  public static final String MESSAGE = "its caller has given up";

  private static final long serialVersionUID = 1;

  public GivenUp() {
    super(MESSAGE, null, false, false);
  }
}
