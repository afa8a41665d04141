package meridian.rules.transit;

import java.util.List;

/**
 * One change to the reports, which is kept for a short while. A service reads the reports once and
 * then follows these, because a mirror takes in all of a key's rows again whenever one changes.
 *
 * @param number from 0, without gaps
 */
public record News(long number, Event event) {
  /** What has happened. */
  public sealed interface Event {}

  /** A message. Its entities have the orders from {@code firstOrder} on. */
  public record Posted(int feed, boolean isFull, long firstOrder, List<Message.Entity> entities)
      implements Event {}

  /** Some reports have ended. A later message may have replaced them already. */
  public record Expired(List<Ended> reports) implements Event {}

  /** Names a report. */
  public record Ended(int feed, long entity, long order) {}
}
