package meridian.rules;

/**
 * Where the two ends of a road lie, in millionths of a degree. A road is its ids and its place,
 * since another edition of a map may give the ids to another road.
 */
public record RoadPlace(int fromLongitude, int fromLatitude, int toLongitude, int toLatitude) {
  /** A coordinate that nothing has recorded. Such an end is taken to be wherever its id is. */
  public static final int NOWHERE = Integer.MIN_VALUE;

  public static final RoadPlace UNKNOWN = new RoadPlace(NOWHERE, NOWHERE, NOWHERE, NOWHERE);

  /** Surveys move a node by metres; an id that turns up 500 m off names something else. */
  private static final double FARTHEST_MOVE = 500 / 0.111_195;

  /** Whether roads with the same ids at these two places are one. */
  public boolean isSame(RoadPlace other) {
    return !areApart(fromLongitude, fromLatitude, other.fromLongitude, other.fromLatitude)
        && !areApart(toLongitude, toLatitude, other.toLongitude, other.toLatitude);
  }

  /** Whether an id at these two positions names two nodes. */
  public static boolean areApart(
      int longitude, int latitude, int otherLongitude, int otherLatitude) {
    if (longitude == NOWHERE
        || otherLongitude == NOWHERE
        || (longitude == otherLongitude && latitude == otherLatitude)) {
      return false;
    }
    double turn = Math.abs((double) longitude - otherLongitude);
    double middle = ((double) latitude + otherLatitude) / 2e6;
    double east = Math.min(turn, 360e6 - turn) * StrictMath.cos(StrictMath.toRadians(middle));
    double north = (double) latitude - otherLatitude;
    return east * east + north * north > FARTHEST_MOVE * FARTHEST_MOVE;
  }
}
