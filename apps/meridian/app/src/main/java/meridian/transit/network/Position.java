package meridian.transit.network;

import meridian.graph.Earth;

/** In millionths of a degree. */
public record Position(int longitude, int latitude) {
  /** In a straight line. */
  public int metresTo(Position other) {
    return (int) Math.round(Earth.metres(longitude, latitude, other.longitude, other.latitude));
  }
}
