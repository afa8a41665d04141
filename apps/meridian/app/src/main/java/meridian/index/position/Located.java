package meridian.index.position;

import meridian.graph.Earth;

/** A vertex's id and its position, in millionths of a degree. */
public record Located(long id, int longitude, int latitude) {
  public double metresTo(int otherLongitude, int otherLatitude) {
    return Earth.metres(longitude, latitude, otherLongitude, otherLatitude);
  }
}
