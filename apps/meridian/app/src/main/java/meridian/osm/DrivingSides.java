package meridian.osm;

import com.carrotsearch.hppc.IntDoubleHashMap;
import meridian.graph.Plane;
import meridian.graph.Street;

/**
 * Tells where cars keep left. Few ways say so, and extracts leave out the countries' borders, which
 * do. But there the roundabouts run clockwise. The bends of those in each square of a quarter of a
 * degree are added up, and those of the whole map decide for a square without any.
 */
final class DrivingSides {
  private static final int SQUARE_MILLIONTHS = 250_000;

  /** A short piece of a ring, as at an extract's edge, may be drawn with a slight wrong bend. */
  private static final double LEAST_DEGREES = 45;

  private final Plane positions;
  private final IntDoubleHashMap clockwiseDegreesBySquare = new IntDoubleHashMap();
  private double clockwiseDegrees;

  /** The bearings of rings' segments, by an end at which no other has joined them yet. */
  private final IntDoubleHashMap arriving = new IntDoubleHashMap();

  private final IntDoubleHashMap leaving = new IntDoubleHashMap();

  DrivingSides(Plane positions) {
    this.positions = positions;
  }

  /** It may be asked once all roads have had their vote. */
  boolean keepsLeft(Road road) {
    if (road.namesSide()) {
      return road.street().is(Street.KEEP_LEFT);
    }
    double nearby = 0;
    for (long place : road.nodes()) {
      if (place >= 0) {
        nearby = clockwiseDegreesBySquare.get(square((int) place));
        break;
      }
    }
    return (Math.abs(nearby) < LEAST_DEGREES ? clockwiseDegrees : nearby) >= LEAST_DEGREES;
  }

  void vote(Road road) {
    if (!road.street().is(Street.ROUNDABOUT) || road.isOpen(true) == road.isOpen(false)) {
      return;
    }
    int count = road.nodes().length;
    for (int index = 1; index < count; index++) {
      if (road.hasSegmentTo(index)) {
        int one = road.node(index - 1);
        int other = road.node(index);
        addSegment(road.isOpen(true) ? one : other, road.isOpen(true) ? other : one);
      }
    }
  }

  private void addSegment(int from, int to) {
    double bearing = positions.bearing(from, to);
    if (arriving.containsKey(from)) {
      addBend(from, bearing - arriving.remove(from));
    } else {
      leaving.put(from, bearing);
    }
    if (leaving.containsKey(to)) {
      addBend(to, leaving.remove(to) - bearing);
    } else {
      arriving.put(to, bearing);
    }
  }

  private void addBend(int place, double change) {
    double degrees = Math.IEEEremainder(change, 360);
    clockwiseDegreesBySquare.addTo(square(place), degrees);
    clockwiseDegrees += degrees;
  }

  private int square(int place) {
    return (Math.floorDiv(positions.x().intAt(place), SQUARE_MILLIONTHS) << 16)
        + Math.floorDiv(positions.y().intAt(place), SQUARE_MILLIONTHS);
  }
}
