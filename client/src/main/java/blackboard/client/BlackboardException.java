package blackboard.client;

/** A call that did not succeed. Its kind says whether it may have changed anything. */
public abstract sealed class BlackboardException extends RuntimeException {
  private final String advice;

  private BlackboardException(String message) {
    super(message);
    this.advice = message;
  }

  @Override
  public String getMessage() {
    return advice;
  }

  /** Why a call was refused. */
  public enum Reason {
    /** The call is wrong, and will stay wrong. */
    INVALID,
    /** There is no such space, tuple type or query. */
    NOT_FOUND,
    /** A tuple or a call is over a size limit. */
    TOO_LARGE,
    /** Too much is waiting; try again soon. */
    BUSY,
    /** A heap or disk budget is spent; try again when there is room. */
    FULL,
    /** A part of the cluster that the call needs did not answer in time. */
    UNAVAILABLE,
    /** The lease, watch or snapshot is too old. */
    EXPIRED
  }

  /** The call changed nothing, and never will. */
  public static final class Refused extends BlackboardException {
    private final Reason reason;

    public Refused(Reason reason, String message) {
      super(message);
      this.reason = reason;
    }

    public Reason reason() {
      return reason;
    }
  }

  /**
   * The change may have taken effect, wholly or in part, or may yet. Repeating it is safe if it was
   * made through {@link Space#once}.
   */
  public static final class Unknown extends BlackboardException {
    private final Reason reason;

    public Unknown(Reason reason, String message) {
      super(message);
      this.reason = reason;
    }

    /** What stopped it from finishing. */
    public Reason reason() {
      return reason;
    }
  }
}
