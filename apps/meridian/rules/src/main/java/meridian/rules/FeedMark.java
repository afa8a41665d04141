package meridian.rules;

/**
 * A {@link FeedEnd} that only rules write, and that so can only rise.
 *
 * @param feed as there
 */
public record FeedMark(long feed, long offset) {
  /** Moves a mark without any rows, unless it is further already. */
  public record Raise(long feed, long offset) {}

  /** Feeds share the start of the range, which is in the first tier once there are tiers. */
  public static long keyOf(long feed) {
    return feed >>> 6;
  }
}
