package meridian.rules;

/**
 * A time that services note for each other, so that each can give the feed's age. No rule reads it.
 *
 * @param kind one of the constants
 */
public record FeedTime(long kind, long epochMillis) {
  public static final long SAVED = 0;
  public static final long OBSERVED = 1;

  /** When the nodes were found to have room for {@link Annotations} of every edge. */
  public static final long ANNOTATED = 2;

  /** When a service last said that it is still fetching the next map. */
  public static final long FETCHING = 3;

  /** When a service found that its token lacks the space of a profile which is being loaded. */
  public static long shutOutOf(ProfileRow profile) {
    return profile.id() | 1L << 62;
  }
}
