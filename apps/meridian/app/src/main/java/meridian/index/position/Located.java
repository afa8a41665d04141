package meridian.index.position;

import meridian.graph.Copy;
import meridian.graph.Earth;
import meridian.rules.Places;

/** A vertex's id and its position, in millionths of a degree. */
public record Located(long id, int longitude, int latitude) {
  /** Positions are rounded to about 10 cm, which can turn a shorter segment any way. */
  private static final double LEAST_BEARING_METRES = 0.5;

  /** A little more than that to the north, which rules out most pairs without a cosine. */
  private static final int LEAST_BEARING_UNITS = 5;

  /** One of a cell's natives. */
  public static Located at(Places places, int index) {
    return new Located(
        Copy.id(places.ids(), index), places.longitudes()[index], places.latitudes()[index]);
  }

  /** Whether the two are so close that a segment between them has no bearing. */
  public boolean isTwinOf(Located other) {
    return Math.abs(latitude - other.latitude) < LEAST_BEARING_UNITS
        && metresTo(other.longitude, other.latitude) < LEAST_BEARING_METRES;
  }

  public double metresTo(int otherLongitude, int otherLatitude) {
    return Earth.metres(longitude, latitude, otherLongitude, otherLatitude);
  }
}
