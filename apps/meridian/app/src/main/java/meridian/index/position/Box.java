package meridian.index.position;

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

  boolean meets(Box other) {
    return west <= other.east && other.west <= east && south <= other.north && other.south <= north;
  }
}
