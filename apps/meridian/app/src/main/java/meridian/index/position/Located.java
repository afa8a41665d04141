package meridian.index.position;

import meridian.graph.Copy;
import meridian.graph.Earth;
import meridian.rules.Places;

/** A vertex's id and its position, in millionths of a degree. */
public record Located(long id, int longitude, int latitude) {
  /** One of a cell's natives. */
  static Located at(Places places, int index) {
    return new Located(
        Copy.id(places.ids(), index), places.longitudes()[index], places.latitudes()[index]);
  }

  public double metresTo(int otherLongitude, int otherLatitude) {
    return Earth.metres(longitude, latitude, otherLongitude, otherLatitude);
  }
}
