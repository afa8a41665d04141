package blackboard.client;

import java.time.Duration;
import java.util.Optional;

/** A call that did not succeed. Its kind says whether it may have changed anything. */
public abstract sealed class BlackboardException extends RuntimeException {
  private final Reason reason;
  private final String message;
  private Duration retryAfter = Duration.ZERO;

  private BlackboardException(Reason reason, String message) {
    super(message);
    this.reason = reason;
    this.message = message;
  }

  /** Why it was refused, or what stopped it from finishing. */
  public Reason reason() {
    return reason;
  }

  /** How long to wait before trying again, if the space is overloaded. Otherwise zero. */
  public Duration retryAfter() {
    return retryAfter;
  }

  /** Sets that time. */
  @Internal
  public BlackboardException retryingAfter(Duration time) {
    retryAfter = time;
    return this;
  }

  /** The same, with the stack trace of the present thread. */
  @Internal
  public BlackboardException copy() {
    BlackboardException copy =
        switch (this) {
          case Refused it -> new Refused(reason, message, it.isLocal).keeping(it.goal);
          case Unknown _ -> new Unknown(reason, message);
        };
    return copy.retryingAfter(retryAfter);
  }

  /** Never null. */
  @Override
  public String getMessage() {
    return message;
  }

  /** Why a call did not succeed. */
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
    EXPIRED,
    /** The client's token does not allow the call, or has been revoked. */
    FORBIDDEN
  }

  /** The call changed nothing, and never will. */
  public static final class Refused extends BlackboardException {
    private final boolean isLocal;
    private String goal = "";

    public Refused(Reason reason, String message) {
      this(reason, message, false);
    }

    @Internal
    public Refused(Reason reason, String message, boolean isLocal) {
      super(reason, message);
      this.isLocal = isLocal;
    }

    /** If a read's time ran out before a snapshot was ready, what {@link Space#keeping} needs. */
    public Optional<String> goal() {
      return Optional.of(goal).filter(it -> !it.isEmpty());
    }

    /** Sets that goal. */
    @Internal
    public Refused keeping(String unreached) {
      goal = unreached;
      return this;
    }

    /** The same for a call that takes no goal. */
    @Internal
    public Refused withoutGoal() {
      return ((Refused) copy()).keeping("");
    }

    /** Notes what led to it. */
    @Internal
    public Refused causedBy(Throwable cause) {
      initCause(cause);
      return this;
    }

    /** Whether the fault lies with this process, so that another may serve the same call. */
    @Internal
    public boolean isLocal() {
      return isLocal;
    }
  }

  /**
   * The change may have taken effect, wholly or in part. What has not, never will, except for a
   * completion, a renewal, a retry, a discard or a deploy that was interrupted or closed. Repeating
   * it is safe if it was made through {@link Space#once}.
   */
  public static final class Unknown extends BlackboardException {
    public Unknown(Reason reason, String message) {
      super(reason, message);
    }
  }
}
