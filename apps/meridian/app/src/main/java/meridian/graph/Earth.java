package meridian.graph;

/** Distances between positions given in millionths of a degree. */
public final class Earth {
  public static final double METRES_PER_DEGREE = 111_195;

  /** This much of a change in length makes half a km/h at 100, which feeds round away. */
  private static final double SAME_LENGTH_SHARE = 0.005;

  private Earth() {}

  public static boolean isSameLength(double before, double now) {
    return Math.abs(now - before) <= SAME_LENGTH_SHARE * before;
  }

  /** Treats the ground between the two as flat, which is exact enough for a road segment. */
  public static double metres(int longitude1, int latitude1, int longitude2, int latitude2) {
    double eastDegrees = Math.abs((double) longitude2 - longitude1) / 1e6;
    double east =
        Math.min(eastDegrees, 360 - eastDegrees)
            * Math.cos(Math.toRadians((latitude1 + latitude2) / 2e6));
    double north = (latitude2 - latitude1) / 1e6;
    return Math.sqrt(east * east + north * north) * METRES_PER_DEGREE;
  }

  public static double metres(Graph.Coordinates at, int one, int other) {
    return metres(
        at.longitudes()[one], at.latitudes()[one], at.longitudes()[other], at.latitudes()[other]);
  }

  /** How long a degree of longitude is at a latitude, beside one of latitude. */
  public static double eastScale(double latitude) {
    return Math.cos(Math.toRadians(latitude / 1e6));
  }

  /** Millionths of a degree eastward, the short way round the Earth. */
  public static double shortWay(double east) {
    return Math.abs(east) <= 180e6 ? east : east - Math.copySign(360e6, east);
  }

  /** The direction from the first position to the second, in degrees clockwise from north. */
  public static double bearing(int longitude1, int latitude1, int longitude2, int latitude2) {
    double east = shortWay(longitude2 - longitude1) * eastScale((latitude1 + latitude2) / 2.0);
    return (Math.toDegrees(Math.atan2(east, latitude2 - latitude1)) + 360) % 360;
  }

  public static double bearing(Graph.Coordinates at, int from, int to) {
    return bearing(
        at.longitudes()[from], at.latitudes()[from], at.longitudes()[to], at.latitudes()[to]);
  }

  /** The weight of a segment of this length at this speed. */
  public static int millis(double metres, double kilometresPerHour) {
    return (int) Math.min(Integer.MAX_VALUE, Math.round(metres * 3600 / kilometresPerHour));
  }
}
