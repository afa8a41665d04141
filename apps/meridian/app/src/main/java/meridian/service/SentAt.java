package meridian.service;

import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * The parameter {@code sent_at}, which bounds the time in which a request can apply. A feed's
 * successor waits that out, so that a sender which was only paused cannot undo its rows.
 * journal/following-a-topic.md has the reasons.
 */
public final class SentAt {
  public static final String PARAMETER = "sent_at";

  /** A service sends a request's rows to the cluster for so long after its date. */
  private static final long SENDING_MILLIS = 10_000;

  /** What it has sent can apply for so much longer. */
  private static final Duration CALL_TIME = Duration.ofSeconds(10);

  public static final long MOST_AHEAD_MILLIS = 5000;

  /**
   * A service accepts a request that is dated this much later than another only when that one can
   * no longer apply, whatever their senders' clocks show.
   */
  public static final long APART_MILLIS = SENDING_MILLIS + CALL_TIME.toMillis() + MOST_AHEAD_MILLIS;

  private SentAt() {}

  /** The same saver, held to the request's date if it has one. */
  static Writer.Saver bound(HttpCall call, Writer.Saver saver) {
    OptionalLong given = call.number(PARAMETER, 0, Long.MAX_VALUE);
    if (given.isEmpty()) {
      return saver;
    }
    LongSupplier ageMillis = () -> System.currentTimeMillis() - given.getAsLong();
    BooleanSupplier isOver = () -> ageMillis.getAsLong() > SENDING_MILLIS;
    long age = ageMillis.getAsLong();
    if (age > SENDING_MILLIS || age < -MOST_AHEAD_MILLIS) {
      String message =
          "sent_at is %d s %s this service's clock; send the request again with the present time, and check both clocks"
              .formatted(Math.abs(age) / 1000, age > 0 ? "behind" : "ahead of");
      throw age > 0 ? RefusalFields.late(message, age) : HttpError.unavailable(message);
    }
    return (space, tuples) -> saver.save(space.within(CALL_TIME).until(isOver), tuples);
  }
}
