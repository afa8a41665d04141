package meridian.rules;

/**
 * A service that holds one region, as the others find it. No rule reads it.
 *
 * @param id the same for a service that starts again at the same URL
 * @param region from 0
 * @param address where it answers the other services
 * @param token new at each start, and for each space, so that an entry in a copy leads nowhere
 */
public record Outpost(long id, int region, int regions, String url, String address, long token) {
  /** They are all rows of this one key. */
  public static final long KEY = 0;
}
