package meridian.index;

/** A vertex's id and its position, in millionths of a degree. */
public record Spot(long id, int longitude, int latitude) {
  private static final double EARTH_RADIUS_METRES = 6_371_008.8;

  /** The great-circle distance to a position. */
  public double metresTo(int otherLongitude, int otherLatitude) {
    return metres(longitude, latitude, otherLongitude, otherLatitude);
  }

  static double metres(int longitude, int latitude, int otherLongitude, int otherLatitude) {
    double north = Math.sin(radians((double) otherLatitude - latitude) / 2);
    double east = Math.sin(radians((double) otherLongitude - longitude) / 2);
    double shrink = Math.cos(radians(latitude)) * Math.cos(radians(otherLatitude));
    double squared = north * north + shrink * east * east;
    return 2 * EARTH_RADIUS_METRES * Math.asin(Math.sqrt(Math.clamp(squared, 0, 1)));
  }

  static double radians(double millionths) {
    return Math.toRadians(millionths / 1e6);
  }
}
