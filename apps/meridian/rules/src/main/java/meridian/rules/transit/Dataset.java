package meridian.rules.transit;

/**
 * A feed's newest full dataset. An older one does not replace it until it has expired, so a clock
 * that is set back silences its feed for no longer than that.
 *
 * @param madeAt its timestamp, in seconds since 1970. It is never later than its arrival, or one
 *     from a fast clock would hold the true ones off
 */
public record Dataset(long feed, long madeAt, long endMillis) {
  static Dataset of(Message message, long madeAt) {
    return new Dataset(
        message.feed(),
        Math.min(madeAt, message.savedMillis() / 1000),
        message.savedMillis() + 1000L * message.ttlSeconds());
  }

  /**
   * Whether a message is to be passed over.
   *
   * @param timestamp the message's own, or 0 if it has none
   */
  public boolean outdates(Message message, long timestamp) {
    return message.isFull()
        && timestamp > 0
        && timestamp < madeAt
        && message.savedMillis() < endMillis;
  }
}
