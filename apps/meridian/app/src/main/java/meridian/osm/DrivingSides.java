package meridian.osm;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.stream.IntStream;
import meridian.graph.Plane;
import meridian.graph.Street;

/**
 * Tells where cars keep left. A map says so only on its countries' borders, which extracts leave
 * out, but there the roundabouts run clockwise. Those in each square of a quarter of a degree have
 * a vote, and those of the whole map decide for a square without any.
 */
final class DrivingSides {
  private static final int SQUARE_MILLIONTHS = 250_000;

  private final Plane positions;
  private final IntIntHashMap clockwiseLeadBySquare = new IntIntHashMap();
  private int clockwiseLead;

  DrivingSides(Plane positions) {
    this.positions = positions;
  }

  /** It may be asked once all roads have had their vote. */
  boolean keepsLeft(Road road) {
    int nearby = 0;
    for (long place : road.nodes()) {
      if (place >= 0) {
        nearby = clockwiseLeadBySquare.get(square((int) place));
        break;
      }
    }
    return (nearby == 0 ? clockwiseLead : nearby) > 0;
  }

  void vote(Road road) {
    if (!road.street().is(Street.ROUNDABOUT) || road.isOpen(false)) {
      return;
    }
    int[] ring =
        IntStream.range(0, road.nodes().length)
            .map(road::node)
            .filter(place -> place >= 0)
            .toArray();
    double degrees = 0;
    for (int i = 2; i < ring.length; i++) {
      double turn =
          positions.bearing(ring[i - 1], ring[i]) - positions.bearing(ring[i - 2], ring[i - 1]);
      degrees += Math.IEEEremainder(turn, 360);
    }
    if (degrees != 0) {
      clockwiseLeadBySquare.addTo(square(ring[0]), (int) Math.signum(degrees));
      clockwiseLead += (int) Math.signum(degrees);
    }
  }

  private int square(int place) {
    return (Math.floorDiv(positions.x().intAt(place), SQUARE_MILLIONTHS) << 16)
        + Math.floorDiv(positions.y().intAt(place), SQUARE_MILLIONTHS);
  }
}
