package meridian.rules;

/**
 * A request's claim to the nodes' room, for many new edges or origins. No rule reads it.
 *
 * @param id random, and new each time that the row is written
 * @param service random, and the same for all requests of one service
 * @param run the last that its service knew when the request came; an earlier one goes first
 */
public record GrowthClaim(long id, long service, long run) {
  /** They are all rows of this one key. */
  public static final long KEY = 0;

  public boolean precedes(GrowthClaim other) {
    return run != other.run ? run < other.run : service < other.service;
  }
}
