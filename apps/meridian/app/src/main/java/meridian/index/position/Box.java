package meridian.index.position;

import meridian.graph.Earth;

/** A rectangle of the map, in millionths of a degree, edges included. */
public record Box(int west, int south, int east, int north) {
  /** The box of no points, which meets nothing. */
  public static final Box EMPTY =
      new Box(Integer.MAX_VALUE, Integer.MAX_VALUE, Integer.MIN_VALUE, Integer.MIN_VALUE);

  public static Box at(int[] boxes, int index) {
    return new Box(
        boxes[4 * index], boxes[4 * index + 1], boxes[4 * index + 2], boxes[4 * index + 3]);
  }

  public static Box of(int longitude, int latitude) {
    return new Box(longitude, latitude, longitude, latitude);
  }

  public Box union(Box other) {
    return new Box(
        Math.min(west, other.west),
        Math.min(south, other.south),
        Math.max(east, other.east),
        Math.max(north, other.north));
  }

  boolean contains(Located spot) {
    return contains(spot.longitude(), spot.latitude());
  }

  public boolean contains(int longitude, int latitude) {
    return meets(of(longitude, latitude));
  }

  /** The least {@link Earth#eastScale} that counts between a latitude and any point of the box. */
  double leastEastScale(int latitude) {
    double towardPole =
        Math.max(Math.abs((double) north + latitude), Math.abs((double) south + latitude));
    return Math.max(0, Earth.eastScale(towardPole / 2));
  }

  /**
   * No road in the box is nearer, in millionths of a degree of latitude. A box that is over half
   * the Earth wide may have roads that cross the 180th meridian, outside it.
   */
  double gapTo(int longitude, int latitude, double eastScale) {
    long width = (long) east - west;
    long outside = Math.max(0, Math.max((long) west - longitude, (long) longitude - east));
    double across =
        width > 180_000_000
            ? 0
            : eastScale * (double) Math.min(outside, 360_000_000 - width - outside);
    double along = (double) Math.max(0, Math.max((long) south - latitude, (long) latitude - north));
    return Math.sqrt(across * across + along * along);
  }

  /**
   * Whether it holds any point of a straight line. One over the 180th meridian goes by its ends.
   */
  boolean touches(Located from, Located to) {
    long across = (long) to.longitude() - from.longitude();
    long up = (long) to.latitude() - from.latitude();
    if (Math.abs(across) > 180_000_000) {
      return contains(from) || contains(to);
    }
    // The line misses the box if all four corners are on one side of it.
    long bySouth = across * ((long) south - from.latitude());
    long byNorth = across * ((long) north - from.latitude());
    long byWest = up * ((long) west - from.longitude());
    long byEast = up * ((long) east - from.longitude());
    return meets(of(from.longitude(), from.latitude()).union(of(to.longitude(), to.latitude())))
        && Math.min(bySouth, byNorth) <= Math.max(byWest, byEast)
        && Math.min(byWest, byEast) <= Math.max(bySouth, byNorth);
  }

  boolean meets(Box other) {
    return west <= other.east && other.west <= east && south <= other.north && other.south <= north;
  }
}
