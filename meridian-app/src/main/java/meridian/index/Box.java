package meridian.index;

/** A rectangle of the map, in millionths of a degree, edges included. */
public record Box(int west, int south, int east, int north) {
  boolean contains(Spot spot) {
    return spot.longitude() >= west
        && spot.longitude() <= east
        && spot.latitude() >= south
        && spot.latitude() <= north;
  }

  boolean meets(Box other) {
    return west <= other.east && other.west <= east && south <= other.north && other.south <= north;
  }
}
