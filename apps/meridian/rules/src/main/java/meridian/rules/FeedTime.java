package meridian.rules;

/**
 * A time that services note for each other, so that each can give the feed's age. No rule reads it.
 *
 * @param kind {@link #SAVED} or {@link #OBSERVED}
 */
public record FeedTime(long kind, long epochMillis) {
  public static final long SAVED = 0;
  public static final long OBSERVED = 1;
}
