package meridian.index.isochrone;

import meridian.graph.Earth;
import meridian.index.position.Box;
import meridian.index.position.Located;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.util.AffineTransformation;

/** The ground around a position, taken as flat, in metres east and north of it. */
final class Plane {
  private static final double NORTH_METRES = Earth.METRES_PER_DEGREE / 1e6;

  /** At a pole, a degree of longitude would have no length to divide by. */
  private static final double LEAST_EAST_SCALE = 0.01;

  private final Located centre;
  private final double eastMetres;

  Plane(Located centre) {
    this.centre = centre;
    eastMetres = NORTH_METRES * Math.max(LEAST_EAST_SCALE, Earth.eastScale(centre.latitude()));
  }

  double x(Located spot) {
    return x(spot.longitude());
  }

  private double x(int longitude) {
    return Earth.shortWay((double) longitude - centre.longitude()) * eastMetres;
  }

  double y(Located spot) {
    return y(spot.latitude());
  }

  private double y(int latitude) {
    return ((double) latitude - centre.latitude()) * NORTH_METRES;
  }

  /** A box that lies across the far side of the Earth counts as going all the way round. */
  Envelope of(Box box) {
    return x(box.west()) <= x(box.east())
        ? new Envelope(x(box.west()), x(box.east()), y(box.south()), y(box.north()))
        : new Envelope(-Double.MAX_VALUE, Double.MAX_VALUE, y(box.south()), y(box.north()));
  }

  /** Longitudes may come out beyond 180 degrees, so that a shape stays in one piece. */
  AffineTransformation toDegrees() {
    return AffineTransformation.scaleInstance(1e-6 / eastMetres, 1e-6 / NORTH_METRES)
        .translate(centre.longitude() / 1e6, centre.latitude() / 1e6);
  }
}
