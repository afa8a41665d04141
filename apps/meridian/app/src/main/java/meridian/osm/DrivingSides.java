package meridian.osm;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.Arrays;
import meridian.graph.Earth;
import meridian.graph.Graph;
import meridian.graph.Street;

/**
 * Tells where cars keep left. A map says so only on its countries' borders, which extracts leave
 * out, but there the roundabouts run clockwise. Those in each square of a quarter of a degree have
 * a vote, and those of the whole map decide for a square without any.
 */
final class DrivingSides {
  private static final int SQUARE_MILLIONTHS = 250_000;

  private final Extract extract;
  private final IntIntHashMap clockwiseLeadBySquare = new IntIntHashMap();
  private int clockwiseLead;

  DrivingSides(Extract extract) {
    this.extract = extract;
    for (Extract.Kept<Extract.Way> kept : extract.ways.values()) {
      Extract.Way way = kept.value();
      if (way.street().is(Street.ROUNDABOUT) && way.profile().backward().verdict().isClosed()) {
        vote(places(way));
      }
    }
  }

  boolean keepsLeft(Extract.Way way) {
    int[] places = places(way);
    int nearby = places.length == 0 ? 0 : clockwiseLeadBySquare.get(square(places[0]));
    return (nearby == 0 ? clockwiseLead : nearby) > 0;
  }

  private void vote(int[] ring) {
    Graph.Coordinates at = extract.positions;
    double degrees = 0;
    for (int i = 2; i < ring.length; i++) {
      double turn =
          Earth.bearing(at, ring[i - 1], ring[i]) - Earth.bearing(at, ring[i - 2], ring[i - 1]);
      degrees += Math.IEEEremainder(turn, 360);
    }
    if (degrees != 0) {
      clockwiseLeadBySquare.addTo(square(ring[0]), (int) Math.signum(degrees));
      clockwiseLead += (int) Math.signum(degrees);
    }
  }

  private int[] places(Extract.Way way) {
    return Arrays.stream(way.nodes())
        .mapToInt(extract::placeOf)
        .filter(place -> place >= 0)
        .toArray();
  }

  private int square(int place) {
    return (Math.floorDiv(extract.positions.longitudes()[place], SQUARE_MILLIONTHS) << 16)
        + Math.floorDiv(extract.positions.latitudes()[place], SQUARE_MILLIONTHS);
  }
}
