package meridian.directions;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import meridian.graph.Street;
import meridian.index.position.Located;

/**
 * What a driver meets between two pieces of a route.
 *
 * @param in the road behind, whose bearing looks back along it
 * @param others the roads that the route does not use
 */
public record Turn(Located at, Road in, Road out, List<Road> others) {
  /**
   * One of the roads at a turn.
   *
   * @param near the id of its first segment's node at the turn
   * @param far that of the segment's other node
   * @param bearing in degrees clockwise from north, looking away from the turn
   * @param allowed whether the map lets the driver take it
   * @param feeds whether it brings traffic to the turn
   */
  public record Road(
      Street street, long near, long far, int bearing, boolean allowed, boolean feeds) {
    /** The same road as it is seen from its far end. */
    public Road behind() {
      return new Road(street, /* near= */ far, /* far= */ near, (bearing + 180) % 360, false, true);
    }

    boolean isRing() {
      return street.is(Street.ROUNDABOUT);
    }

    boolean isAlong(Road other) {
      return near == other.near && far == other.far;
    }
  }

  /** The direction in which the car comes. */
  public int bearingBefore() {
    return (in.bearing + 180) % 360;
  }

  /** The other roads that the driver may take. */
  Stream<Road> choices() {
    return others.stream().filter(Road::allowed);
  }

  /** By how many degrees the car would turn to take a road. To the left is negative. */
  int angleTo(Road road) {
    return Math.floorMod(road.bearing - in.bearing, 360) - 180;
  }

  /** The same to either side. */
  int bendTo(Road road) {
    return Math.abs(angleTo(road));
  }

  Comparator<Road> straightestFirst() {
    return Comparator.comparingInt(this::bendTo).thenComparingInt(this::angleTo);
  }

  int angle() {
    return angleTo(out);
  }

  boolean goesBack() {
    return bendTo(out) == 180;
  }
}
